# An ordinary failover stopped librdkafka's idempotent producer for good

Status: fixed.

**Found by** an independent tester who checked clients' histories.

**How it showed.** After an owner had been paused for 3 s, producers died of "sequence desynchronization".

**Cause.** librdkafka can send the next batch to the heir ahead of one that the old owner has just failed. The heir had refused nothing itself, so it called the gap out of order.

**Fix.** `GapReports` has one rule, which needs no memory of earlier refusals. A gap is called out of order only when the same batch has come three times with no refusal in between. Until then it gets `NOT_LEADER_OR_FOLLOWER`. What the node forgets only delays the report.

**Cost.** A producer that has really skipped a number hears so after two more attempts. Two tests in `UnknownProducerErrorsTest` asserted the old rule, and now assert this one.

**Test.** `UnknownProducerErrorsTest.aGapThatThisNodeKnowsNothingOfIsNotCalledOutOfOrderAtOnce`. It failed before the fix and passes with it.
