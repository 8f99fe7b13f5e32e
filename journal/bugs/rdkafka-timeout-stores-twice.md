# librdkafka's idempotent producer stores records twice once any of its records has timed out

Status: open.

**Found by** an independent tester of the Kafka protocol, and then traced by a developer.

**How it showed.** With `message.timeout.ms` at 6 s, and seven failovers that were made to last over 7 s, 3,449 of 77,135 records were stored twice.

**Cause.** When a record times out, librdkafka 2.0 raises its epoch and renumbers what it still has for every partition, including batches whose attempt went unanswered. Its log showed only timeouts and lost connections, and no refusal by a node.
A node added to the number of such batches. It holds a Metadata request for up to 4 s while a topic has no owner, and the answers to later appends on that connection waited behind it.

**Fix of that share.** Nodes and gateways now send librdkafka the answers to its appends ahead of a waiting Metadata request. It finds each answer's request by its id.
`LibrdkafkaProducerTest.answersToAppendsPassAWaitingMetadataRequest…` fails without that.
In failovers that were made to last 10 s, with the timeout at 6 s, an earlier build stored 270, 515 and 0 records twice. This one stored none twice in four.

**Why no fix is possible for the rest.** An owner can die between storing a batch and answering. Take two runs in which it does. In one, librdkafka then raises its epoch and sends those records again. In the other, they had timed out, and the application sends new records with the same
contents and timestamps. The heir sees the same bytes in both: a first batch of a new epoch, which names nothing of the old one. Dropping it loses acknowledged records in the second run, and storing it repeats them in the first.
Refusing it only makes librdkafka raise its epoch again, or stop.

A real Kafka 4.4 does the same. With the timeout at 6 s and its broker paused for 7 s, it stored 1,898, 0 and 580 of about 21,000 records twice in three runs, and none after a pause of 3 s.

**Test.** `ReusedSequenceTest.aStoredBatchThatIsSentAgainUnderANewEpochIsStoredAgain`.

**On Kafka.** A real Kafka 4.4 does the same, as `RecordsOracleIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#producers), and the tests assert it.

Known issue: librdkafka's idempotent producer stores unanswered batches twice once an outage outlasts `message.timeout.ms`, since it renumbers them.
