# The rebalancer moved a wide split's children back

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** Within 20 s of a split into 16, three children were back at their source.

**Cause.** The split raised every node's share, so the source looked like a newcomer. Only relieving asked whether a partition had just been placed, and filling didn't.

**Fix.** `MovePlanner` asks for every move. A new lease holder takes the last five minutes' splits from the table, since it would otherwise have moved them too.

**Tests.** `RefillTest.aWideSplitsChildrenStayUntilANodeComes`.
