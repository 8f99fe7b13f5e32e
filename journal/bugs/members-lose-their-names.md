# A group's description lost client ids and subscriptions

Status: fixed.

**Found by** independent testing of 5ad369d.

**How it showed.** Every member behind a gateway was called `cleave`, and had the gateway's host. After the group had moved, all subscriptions were empty.

**Cause.** A gateway passes on a join's body but not its header, and subscriptions were only in the owner's memory.

**Fix.** A gateway names its client when it introduces it. From format level 6 on, a group stores the subscriptions that a description shows, which are those of up to 4 KiB (`ShownSubscriptions`).
They take only room that members and offsets leave, so no join or commit is refused for the group's size that wasn't before.

**Cost.** Each rebalance writes the subscriptions that have changed, and they count towards the node's memory.

**Tests.** `GroupCoordinatorTest.aDescriptionKeepsItsSubscriptionsThroughMoves…`, `SubscriptionExamplesTest` and `SenderTest.aMemberThatJoinsThroughAGatewayKeepsItsOwnName`.
