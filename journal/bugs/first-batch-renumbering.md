# A failover made librdkafka renumber its batches and store records twice

Status: fixed.

**Found by** an independent tester of the Kafka protocol.

**How it showed.** A producer that had just begun to write to some partition was told that its second batch was out of order. It raised its epoch, and sent a stored batch of another partition again.

**Cause.** The batches behind a refused first batch bypassed the guard for batches behind a refused one.

**Fix.** `GapReports` has one rule, which needs no memory of earlier refusals. A gap is called out of order only when the same batch has come three times with no refusal in between. Until then it gets `NOT_LEADER_OR_FOLLOWER`. What the node forgets only delays the report. The batches behind a refused first one now go through it. If the first batch was refused by another node, its follower still gets `UNKNOWN_PRODUCER_ID`, since it looks like the batch of a producer whose topic was deleted.

**Cost.** A producer that has really skipped a number hears so after two more attempts. Two tests in `UnknownProducerErrorsTest` asserted the old rule, and now assert this one.

**Test.** `UnknownProducerErrorsTest.batchesRightBehindARefusedFirstOneAreSentBackUntilTheirProducerInsists`. It failed before the fix and passes with it.
