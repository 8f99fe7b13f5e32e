# librdkafka's idempotent producer stores records twice once any of its records has timed out

Status: partly fixed.

**Found by** an independent tester of the Kafka protocol, and then traced by a developer.

**How it showed.** With `message.timeout.ms` at 6 s, and seven failovers that were made to last over 7 s, 3,449 of 77,135 records were stored twice.

**Cause.** When a record times out, librdkafka 2.0 raises its epoch and renumbers what it still has for every partition, including batches whose attempt went unanswered. Its log showed only timeouts and lost connections, and no refusal by a node.
A node added to the number of such batches. It holds a Metadata request for up to 4 s while a topic has no owner, and the answers to later appends on that connection waited behind it.

**Fix of that share.** Nodes and gateways now send librdkafka the answers to its appends ahead of a waiting Metadata request. It finds each answer's request by its id.
`LibrdkafkaProducerTest.answersToAppendsPassAWaitingMetadataRequest…` fails without that.
In failovers that were made to last 10 s, with the timeout at 6 s, an earlier build stored 270, 515 and 0 records twice. This one stored none twice in four.

**The second fix.** An owner can still die between storing a batch and answering. A batch that comes again whole under a new epoch [is now refused](java-timeout-stores-twice.md).

**Why the rest stays.** librdkafka times each record out by itself. If the first of a stored batch has gone, the others are put into a new batch, which matches no digest. Finding those would take a comparison of single records.
But equal records in one millisecond are common, so a match proves nothing: dropping them could lose acknowledged records, and refusing them would fail a whole new batch of a healthy producer after each such event.

A real Kafka 4.4 does the same. With the timeout at 6 s and its broker paused for 7 s, it stored 1,898, 0 and 580 of about 21,000 records twice in three runs, and none after a pause of 3 s.

**Tests.** `ReusedSequenceTest.storedBatchesThatAreRenumberedAreRefusedAndTheNextIsStored`, and the real client in `RecordsOracleIT`. `theRestOfAStoredBatchWhoseFirstRecordHasTimedOutIsStoredAgain` is expected to fail.

Known issue: Once an outage outlasts `message.timeout.ms`, librdkafka's idempotent producer can store records twice if only a part of an unanswered batch has timed out. Keep that timeout well above the longest failover.
