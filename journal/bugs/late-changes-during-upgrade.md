# Late changes are ordered less well during an upgrade from 5ad369d

Status: partly fixed.

Known issue: After an upgrade from commit 5ad369d, and until the format level is 2, each failover has one change refused on each older connection, which can be a consumer's commit through a gateway. The refused change does nothing. Raise the level soon.

**Found by** independent testing of [the record at the owner](../ordering-at-the-owner.md), which caused it.

**How it showed.** With one new node and two old ones, 26 of 334 held changes acted that 5ad369d refuses. With all nodes new at level 1, every move cost a gateway's kafka-python client an edit, and closed librdkafka consumers' connections. A retest also found that an old gateway passes on no deletion of records for a missing topic, so that repeat isn't noted,
and that after a failover at level 1 a static member's repeated join brought it back in 8 of 668 cases.

**Cause.** Old nodes judge by news that new ones don't send, and new owners by an asker that old nodes don't name. At level 1 no record may be stored, so a new owner must doubt every older connection.

**Fix.** A planned move between new nodes passes the records on, in a field of the hand-over that isn't stored.

While an old node is live, new nodes refuse deletions of records and topics, and edits of settings (`UpgradeHold`). They also delete no records for an old gateway. An old node makes a change only once every node has answered its news,
so new nodes leave news of edits and of topics' deletions unanswered. When the mix ends, older connections can change no topic. At level 1 an heir also doubts a static member's join over an older connection.

**Cost.** Those changes wait for the end of the upgrade. At an old node, a change that finds its topic missing times out too.

**The second fix.** An old owner couldn't be held for commits and deletions of records. It tells nobody of a commit before it stores it, and its news of a deletion is a hash like that of a creation.
It refuses a direct connection from before a move, but a gateway's client only if it has heard that the client has gone on. So at level 1 a new node now sends that news in the old build's words (`FirstLevelNews`),
and serves the request only once every live old node has taken it. New nodes keep the last 65,536 such notes too, and the eldest gives them to each node that starts, which covers going back.

| option | why not |
| --- | --- |
| Move nothing from a new node to an old one | A failover and going back need that, and the coordinator may be old. |
| Have the gateway close connections after such a move | The gateway may be old too. |
| Tell old nodes that the topics were deleted | They would refuse every group's next commit for those topics. |

At level 1, a gateway client's first commit over a connection costs two round trips to every node. If an old node is neither reachable nor evicted, the commit fails after 10 s.

**What we ran.** On a real cluster of both builds, we held a member's commit, another commit and a deletion at an old and a new gateway, through a move, a failover and a step back.
With af9bb1b as the new build, 8 of the 18 acted. With this one none did, and the connection that had made the repeats was still served.

**Why the rest is open.** At level 1 nothing new may be stored, since the old build must be able to read every log. So an heir can't know whether a change on an older connection was repeated at the failed owner.
Serving it let a held commit undo a rewind when that was tried, so it is refused.

**Tests.** `SenderTest` has the hold and the news, with a hash that the old build's code gave. `LateGroupChangesTest` and `StockSimulationTest.norDoesItAtTheFirstFormatLevel` have level 1, and the former marks the refusal.
