# On links of 50 Mbit/s or less, heirs are evicted as they take over

Status: fixed.

It showed when [a fix for slow links](replay-never-ends.md) was tried on still slower ones, with one kill of a node that had 50,000 topics.

**Seen.** At 50 Mbit/s the partition was served after 31 s with one eviction, and in another run after 16 s with none. At 25 Mbit/s one heir after another was evicted,
and it wasn't served after 94 s.

**Cause.** The replay, the heir's copy of the topics into its own log, and repair all share the link with heartbeats and appends. The heir's log then seems stalled, or the heir silent.

**What was tried.** The heir began its copy with two steps in flight and not 32, and took more only while they were quick. At 25 Mbit/s heirs were still evicted, and
the partition was served after 64 s. At 50 Mbit/s two nodes were evicted as silent during the replay. That was no clear gain, so it was undone.
We concluded that a fix needs priorities among all of a node's traffic, which was wrong.

**Sparing such an heir was built too** (a74707d4), and taken out again. An heir whose replay had lately advanced wasn't evicted as stalled, and might be silent for two timeouts. But an heir whose log
really had failed then kept its partitions until its replay was over and for five timeouts more, which broke the promised eviction at 2.5 s. No gain was shown on a real link either: in the one run at 25 Mbit/s,
the heir had only 4 KB left to replay, and the old code wasn't run beside it.

**The fix.** With throttled links in the lab, every further eviction was for a stalled log, and came during the copy. Each partition had up to 8 MiB in flight, three times over. Entries timed out at the bookies
after 3 s and were sent again, and each move to another ledger sent them once more. All of an heir's partitions now share one window (`RewriteWindow`). It begins at 512 KiB, grows fourfold with each quick round trip, and shrinks
while writes take over 400 ms. The lease holder's rules are unchanged, so the eviction at 2.5 s stands.

**What was run.** `workloads/extra/slow-links.yaml`, at 25 Mbit/s with 50,000 large topics, on a busy machine. Without the window three heirs were evicted in turn, and the partition waited until the throttle ended after 58 s.
With it no heir was evicted in two runs, and the longest waits were 13 and 21 s. With small topics, and a replay of 15 MB, the old code passed too. No heir was evicted as silent in any of these runs, so that symptom wasn't reproduced.
The lab's links queue for 200 ms at most, and one with a far longer queue may still delay heartbeats.

**Tests.** `RewriteWindowTest`. The test that asked for a stalled heir to be spared contradicted the promised bound, and now demands that bound: `MachineHealthTest.anHeirWhoseLogStalls…`.
