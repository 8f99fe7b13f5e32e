# One late machine among many turned the hot nodes' short timeout off everywhere

Status: fixed.

**Found by** independent testing, which froze the hot machine among 400 nodes on 50 badly crowded machines.

**How it showed.** Its nodes were evicted after 1.05 s, by the ordinary rule. The rule for hot nodes should have taken 0.4 s for a whole machine.

**Cause.** `AdaptiveTimeout` allowed four times the latest heartbeat that any node had lately sent. One heartbeat that was 240 ms late thus gave every hot node the full second, and among 50 such
machines one always is. The run recorded no heartbeats, so this comes from the code and a scripted cluster. The other conditions fit less well: a grace, or five quiet machines, would have delayed the ordinary eviction too.
A new lease holder also begins with the full second, which takes about 10 s to halve, and the holder had been frozen earlier in that run.

**Fix.** Each machine has a history of its own. A hot node is allowed for its own machine's pauses, and for the longest that isn't among the worst eighth of the machines. With fewer than eight
machines nothing changes. Where more than an eighth pause, or the hot machine itself does, the timeout still rises, as it should. That may well be so on machines as bad as those.

**Test.** `HotNodeTest.aFewBadMachinesAmongManyLengthenOnlyTheirOwnTimeouts`.
