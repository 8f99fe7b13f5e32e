# Late changes are ordered less well during an upgrade from 5ad369d

Status: partly fixed.

Known issue: During an upgrade from commit 5ad369d, while some nodes or gateways still run that commit, a stock client's change that the network has held up can act although its client has repeated it, and a held commit can reach a topic that was created again. That can hide records or make a group skip some. So until all are upgraded, delete no records or topics, and change no topic's settings. After that, and until the format level is 2, each failover has one change refused on each older connection, which can be a consumer's commit through a gateway. The refused change does nothing. A static member's held join can then also bring it back after it has left, until its session ends. Raise the level soon.

**Found by** independent testing of [the record at the owner](../ordering-at-the-owner.md), which caused it.

**How it showed.** With one new node and two old ones, 26 of 334 held changes acted that 5ad369d refuses. With all nodes new at level 1, every move cost a gateway's kafka-python client an edit, and closed librdkafka consumers' connections. A retest also found that an old gateway passes on no deletion of records for a missing topic, so that repeat isn't noted,
and that after a failover at level 1 a static member's repeated join brought it back in 8 of 668 cases.

**Cause.** Old nodes judge by news that new ones don't send, and new owners by an asker that old nodes don't name. At level 1 no record may be stored, so a new owner must doubt every older connection.

**Fix.** A planned move between new nodes passes the records on, in a field of the hand-over that isn't stored.

**Why the rest is open.** Closing the first half means running both designs side by side, with the broadcast that the new one is there to end. And an heir has only the log, which may hold nothing new at level 1.

**Tests.** `StockSimulationTest.norDoesItAtTheFirstFormatLevel` and `LateGroupChangesTest` show that level 1 only refuses. No test of the build mixes the versions with held requests.
