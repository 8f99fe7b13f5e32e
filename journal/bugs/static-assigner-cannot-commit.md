# A librdkafka consumer with an instance id couldn't commit for partitions that it assigned itself

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** The commit failed with `ILLEGAL_GENERATION`. Kafka stores it.

**Cause.** An instance id counted as a claim of membership.

**Fix.** An empty group takes any commit that names neither a generation nor a member.

**Cost.** None.

**Test.** `GroupCoordinatorTest.aConsumerThatAssignsItsOwnPartitionsMayCommitThoughItHasAnInstanceId`. It failed before the fix and passes with it.
