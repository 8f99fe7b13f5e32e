# Static members never read added partitions

Status: fixed.

**Found by** an independent tester of the Kafka protocol.

**How it showed.** After a move and a rolling restart, two added partitions stayed unread, and the lag showed 0.

**Cause.** Subscriptions aren't stored, so after a move a restarted leader couldn't be given them, and wasn't told that it leads. Only the leader watches for new partitions.

**Fix.** If the leader could skip the assignment but some subscription is unknown, the group rebalances. Clients whose JoinGroup is older than version 9 still aren't told that they lead, as on Kafka.

**Cost.** A static leader's first restart after a move causes one rebalance. The move itself causes none.

**Test.** `GroupCoordinatorTest.aStaticLeaderThatRestartsAfterAMoveLearnsThatItLeadsAndWhatTheOthersRead`. It failed before the fix and passes with it.
