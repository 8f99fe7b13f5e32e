# A gateway's list of groups was short in a failover

Status: fixed.

**Found by** an independent tester of the Java client and the gateway.

**How it showed.** While a node was killed or frozen, a list without an error lacked up to 29 of 200 groups.

**Cause.** The gateway took a node's answer to cover the ranges that the gateway's own ring gave that node, even if the node hadn't heard of them yet or had given them away.

**Fix.** A node says which ranges it serves (the tag 10026). The gateway believes only the groups in those, and asks again for the other ranges.

**Cost.** Nodes of earlier builds don't send the tag, so the bug lasts until they are upgraded.

**Test.** `ListGroupsCallTest`. It fails when the ranges are ignored. The tester's script no longer shows the bug, with or without its trigger.
