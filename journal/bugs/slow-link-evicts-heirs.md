# On links of 50 Mbit/s or less, heirs are evicted as they take over

Status: partly fixed.

It showed when [a fix for slow links](replay-never-ends.md) was tried on still slower ones, with one kill of a node that had 50,000 topics.

**Seen.** At 50 Mbit/s the partition was served after 31 s with one eviction, and in another run after 16 s with none. At 25 Mbit/s one heir after another was evicted,
and it wasn't served after 94 s.

**Cause.** The replay, the heir's copy of the topics into its own log, and repair all share the link with heartbeats and appends. The heir's log then seems stalled, or the heir silent.

**What was tried.** The heir began its copy with two steps in flight and not 32, and took more only while they were quick. At 25 Mbit/s heirs were still evicted, and
the partition was served after 64 s. At 50 Mbit/s two nodes were evicted as silent during the replay. That was no clear gain, so it was undone.
A whole fix needs priorities among all of a node's traffic.

**The part that is fixed.** An heir whose replay or copy has advanced in the last five timeouts, and whose log or heartbeats have been held up meanwhile, isn't evicted as stalled. It may be silent for
two timeouts and not one, and the detector for hot nodes leaves it alone. An heir that shows no strain, or whose process has gone, is evicted as soon as before. The cost is that an heir whose log really
has failed keeps its partitions until its replay is over, and for five timeouts more. Four timeouts of silence were written first, and cut to the two that the guarantees already allow.

**Test.** `MachineHealthTest.anHeirWhoseLogIsHeldUp…` failed before, and three further tests hold the bounds. They show the decision, not the link.

**The fix hasn't been shown on a real link.** One run capped five nodes at 25 Mbit/s and killed the owner of 51,000 topics. Its heir had adopted them after 9 s, and nobody else was evicted. But the heir
had only 4 KB of the log left to replay, the run was cut off before its check, and the old code wasn't run beside it.

Known issue: on links of about 50 Mbit/s or less, a failover of tens of thousands of topics fills the heir's link. The heir is left to finish while it gets on, but is evicted if it is silent for two
`node.timeout`s, and the next may fare no better. Appends to those topics wait meanwhile, and nothing is lost. Use faster links, or a longer timeout; at 200 Mbit/s the same failover took 4 s.
