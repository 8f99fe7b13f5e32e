# A static leader's restart left the added partitions of another member's topic unread

Status: fixed.

**Found by** an independent tester of [an earlier fix](static-member-misses-growth.md).

**How it showed.** Two static Java members read different topics. The leader was killed, the other's topic grew from 2 partitions to 6, and the leader was started again. After 30 s the other member still had 2.

**Cause.** Only the leader watches all of a group's topics, and the check at a restart looked only at the topics that the restarted member reads itself.

**Fix.** `UnreadPartitions` also looks at the topics in the other members' assignments, up to 4,096 topics in all.

**Cost.** A longer look-up in a group whose members read different topics. A topic that only other members subscribe to, and that was created while the leader was away, still waits for the next rebalance. That case wasn't run.

**Test.** `GroupsIT.aStaticLeaderThatRestartsAssignsThePartitionsThatAnotherMembersTopicHasGained`, which fails without the fix. In the tester's script the other member gets all 6.
