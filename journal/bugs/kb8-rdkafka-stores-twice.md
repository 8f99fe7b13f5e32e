# librdkafka stored a record twice when a node had forgotten refusing it

Status: fixed.

**Found by** an independent tester who checked clients' histories.

**How it showed.** With 66,000 other refusals in between, a batch behind a refused one was called out of order, and the producer sent a stored batch again under a new epoch.

**Cause.** The node gave the safe answer only while it remembered the refusal.

**Fix.** `GapReports` has one rule, which needs no memory of earlier refusals. A gap is called out of order only when the same batch has come three times with no refusal in between. Until then it gets `NOT_LEADER_OR_FOLLOWER`. What the node forgets only delays the report.

**Cost.** A producer that has really skipped a number hears so after two more attempts. Two tests in `UnknownProducerErrorsTest` asserted the old rule, and now assert this one.

**Test.** `UnknownProducerErrorsTest.aGapThatThisNodeKnowsNothingOfIsNotCalledOutOfOrderAtOnce`. It failed before the fix and passes with it.
