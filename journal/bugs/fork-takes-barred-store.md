# A fork took the original's store while that was barred

Status: fixed.

An independent tester gave the lead, and it was then shown on separate processes with three stock ZooKeeper members. The original's store had gone back, its nodes had barred it, and they were
stopped. A forked coordinator that named the store by another address took it, and lifted the bar.

**The cause.** A fork knows the original's store by the nodes that vouch for it, and none vouches for a barred one. The fork's last write replaced the objection, whoever had made it.

**The fix.** A store that is barred or retired counts as the original's, unless an interrupted fork has barred it. Its addresses are kept in `fork-refused`, so settling the objection doesn't let the fork in.

**The cost.** A true copy of a barred store can't be forked either. Settle the original first, or save the copy with `table backup --even-if-barred`.

**The test.** `ForkGuardTest.aStoreThatTheOriginalHasBarred…` fails without the fix.

**What was run.** The same case on separate processes, where the fork now refuses and says why.
