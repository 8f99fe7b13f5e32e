# A gateway's held change that nobody repeated acts after a restart of all nodes

Status: fixed.

**Found by** independent testing of [the record at the owner](../ordering-at-the-owner.md), which caused it. All 13 kinds of such changes acted, and none at 5ad369d.

**Cause.** The old design forgot every repeat when all nodes were down, so it refused edits and deletions of records on each older connection to a gateway, and promised that. The record survives, so the refusal went, and with it
[an error for every healthy client](admin-refused-after-failover.md). What is left is [a change that nobody repeated](late-request-without-a-trace.md), which can act at any other time too.

**Fix.** A new incarnation asks an older live one for how long some node has always been up (`ClusterUptime`), and refuses those two changes on a gateway's connections that are older than that.
That is one question and one answer for each join. The node is chosen at random, so that a thousand starting nodes don't all ask one.

**Options that lost.** The table can't tell: in a restart of all nodes the first is admitted while the others are still listed as live. A gateway can't, since it has no lasting connection to every node.
Passing the date on with each hand-over needs no new message, but an heir that has never been handed anything would then refuse a healthy client.
The first try refused until the answer had come, and the simulator's healthy client was refused in 39 of 73 seeds. The owner now has the gateway ask again.

**What it costs.** As at 5ad369d, a healthy client of a gateway has one such change refused after a restart of all nodes. Earlier builds don't answer the question, so it also happens once after an upgrade from them.

**Tests.** `LateTopicChangesTest.aRestartOfAllNodesStopsAGatewaysChangeThatNobodyRepeated` failed before. The test after it shows that a rolling restart costs nothing.
Two tests of the stored record restarted all nodes, and would now have passed for this reason alone. They now restart one node at a time.
`StockSimulationTest` demanded that a healthy client is never refused, which contradicts the promise. It now allows that only for those two changes, and only once every incarnation that ran when the connection began has gone.
The new messages changed every seed's draws, and `HeadStartTest` then failed: the simulated logs let both of an heir's early reads expire. They now do that only when background faults are on.
The first landing left the two messages unrouted in the real node, which the simulator can't see. `RestartedNodesIT` caught that.
