# A group that kept moving never lost a dead member

Status: fixed.

**Found by** independent testing, with a move every 6 to 15 s and no other fault.

**How it showed.** After `kill -9` of a member, nobody read its partitions for as long as the moves went on, in both protocols. A librdkafka member that closed just after a move stayed for a whole session.

**Cause.** Each new coordinator gave every member a whole session. And librdkafka sends its leave once, to the former owner, which passed only Sarama's on.

**The fix.** From format level 8 on, `RollCall` stores how long a new coordinator has waited for a member. The former owner passes every member's own leave on.

| option | verdict |
| --- | --- |
| Store a silence once it passes a third of the session. | A group that moves every 6 s would never get there. |
| Store every silence. | Clients with a long time between heartbeats would write to the log all the time. Only those that a new coordinator hasn't heard yet are noted. |
| Pass a leave of the consumer protocol on like a classic one. | Such a member keeps its id when it joins again, so a late leave could give a partition two holders. It goes through the rule for late changes. |

**Quicker moves.** A silence was first noted after 4 s, so that a healthy group's move stored nothing, and a group that never stayed that long still kept its dead member. Now a coordinator that has yet to hear somebody
stores one mark, and removes it once it has heard all. The next one that finds the mark notes every silence at each tick. A healthy group's move costs two records of a few bytes, and only the first stay isn't counted.
Noting at each tick after every move would have cost a group of 1,000 members about 8,000 changes. The mark is an absence under the empty id, which builds at level 8 carry along.

**Tests.** `GroupCoordinatorTest.movesAddUpAMembersSilenceUntilItIsHeardFrom`, `ConsumerProtocolTest.aGroupThatKeepsMovingLosesItsDeadMemberAndNoOther`, the test after it, and `MovedGroupIT`.
