# On links of 50 Mbit/s or less, heirs are evicted as they take over

Status: open.

It showed when [a fix for slow links](replay-never-ends.md) was tried on still slower ones, with one kill of a node that had 50,000 topics.

**Seen.** At 50 Mbit/s the partition was served after 31 s with one eviction, and in another run after 16 s with none. At 25 Mbit/s one heir after another was evicted,
and it wasn't served after 94 s.

**Cause.** The replay, the heir's copy of the topics into its own log, and repair all share the link with heartbeats and appends. The heir's log then seems stalled, or the heir silent.

**What was tried.** The heir began its copy with two steps in flight and not 32, and took more only while they were quick. At 25 Mbit/s heirs were still evicted, and
the partition was served after 64 s. At 50 Mbit/s two nodes were evicted as silent during the replay. That was no clear gain, so it was undone.
A fix needs priorities among all of a node's traffic.

**Sparing such an heir was built too** (a74707d4), and taken out again. An heir whose replay had lately advanced wasn't evicted as stalled, and might be silent for two timeouts. But an heir whose log
really had failed then kept its partitions until its replay was over and for five timeouts more, which broke the promised eviction at 2.5 s. No gain was shown on a real link either: in the one run at 25 Mbit/s,
the heir had only 4 KB left to replay, and the old code wasn't run beside it. Pacing the replay and the copy by the heartbeats' delay is untried.

**Test.** `MachineHealthTest.anHeirWhoseLogIsHeldUp…` is expected to fail. It shows the decision, not the link.

Known issue: on links of about 50 Mbit/s or less, a failover of tens of thousands of topics fills the heir's link, and the heir can be evicted as stalled or silent, again and again.
Appends to those topics wait meanwhile, and nothing is lost. Use faster links; at 200 Mbit/s the same failover took 4 s. A longer `node.timeout` makes such evictions less likely.
