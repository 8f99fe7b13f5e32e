# A machine that is slow but still heard keeps its partitions

Status: open.

**Found by** the developers, in [a run of 400 nodes](../runs-at-scale.md). Two hosts lost over half of their cores to others, and the worst wait was 13.6 s. That cause is inferred.

**Cause.** Only silence and a stalled log make the lease holder act.

**What was tried.** A machine whose heartbeats had come late ten times in a row counted as retiring, so that its partitions were drained. Among scripted nodes that did empty a slow machine.
But a hot owner's heartbeats are late too. When the lateness followed one partition, the rule chased it round the cluster: it moved 46 times in five minutes, and took everything else on each machine along, in 2,234 commits.
That is worse than the bug, so it was undone. Slow writes to the log are as ambiguous a sign.

**What is left to try.** Nodes could report the CPU time that their host takes from them, which their own load doesn't raise. Testing that needs virtual machines.

**Test.** `MachineHealthTest.aMachineThatIsSlowButStillHeardLosesItsPartitions`, which is expected to fail.

Known issue: nothing moves partitions off a machine that is slow but still heard, so their requests can wait for seconds. Nothing is lost. Drain or stop its nodes.
