# Late changes are ordered less well during an upgrade from 5ad369d

Status: partly fixed.

Known issue: While some nodes still run commit 5ad369d, a gateway client's commit or deletion of records that the network has held up can act at an old node, if its group or partition has moved there from an upgraded one since the client repeated it. That can hide records or make a group skip some. After that, and until the format level is 2, each failover has one change refused on each older connection, which can be a consumer's commit through a gateway. The refused change does nothing. Raise the level soon.

**Found by** independent testing of [the record at the owner](../ordering-at-the-owner.md), which caused it.

**How it showed.** With one new node and two old ones, 26 of 334 held changes acted that 5ad369d refuses. With all nodes new at level 1, every move cost a gateway's kafka-python client an edit, and closed librdkafka consumers' connections. A retest also found that an old gateway passes on no deletion of records for a missing topic, so that repeat isn't noted,
and that after a failover at level 1 a static member's repeated join brought it back in 8 of 668 cases.

**Cause.** Old nodes judge by news that new ones don't send, and new owners by an asker that old nodes don't name. At level 1 no record may be stored, so a new owner must doubt every older connection.

**Fix.** A planned move between new nodes passes the records on, in a field of the hand-over that isn't stored.

While an old node is live, new nodes refuse deletions of records and topics, and edits of settings (`UpgradeHold`). They do the same for an old gateway. An old node makes a change only once every node has answered its news,
so new nodes leave news of edits and of topics' deletions unanswered. When the mix ends, older connections can change no topic. At level 1 an heir also doubts a static member's join over an older connection.

**Cost.** Those changes wait for the end of the upgrade. At an old node, a change that finds its topic missing times out too.

**Why the rest is open.** An old node's news of a deletion of records is a hash, like that of a creation, so holding one would hold both. It tells nobody of a commit before it stores it. So an old owner can't be held for these,
and it doesn't know what a new owner saw before it. It does refuse a direct connection from before a move. Closing the gap for gateways means running the old design's broadcast on every new node.

**Tests.** `SenderTest` has the hold, and `LateGroupChangesTest` and `StockSimulationTest.norDoesItAtTheFirstFormatLevel` have level 1. The open part lies in the old build's code, which no test of this build runs.
