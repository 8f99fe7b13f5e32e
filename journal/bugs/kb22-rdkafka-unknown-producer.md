# A failover or a topic's deletion stopped librdkafka's idempotent producer for good

Status: fixed.

**Found by** reading the code, and then shown on real processes by the developer who fixed it.

**How it showed.** With no fault, 19 of 32 busy producers died of "unknown producer id" when their topic of 16 partitions was deleted. And 1 of 280 died when an owner was paused during their first batches.

**Cause.** librdkafka takes `UNKNOWN_PRODUCER_ID` as fatal for a batch that it has retried. A topic of several partitions sends appends back while it is being deleted, so the batch was a retry by the time it got that error.
In a failover, librdkafka can send its second batch to the heir ahead of the first, which the heir had never seen.

**Fix.** librdkafka no longer gets that error from a topic that was deleted or has forgotten it, or whose first batch is missing. Its batch [is sent back until it is surely the oldest, and is then stored](deletion-duplicates-other-topic.md),
also through a gateway. That file has the cost and the runs. An earlier fix, which failed such batches or held them for 90 s, is gone.

**Old timestamps.** At first a topic that had forgotten producers still refused a stranger's batch whose timestamps were no later than a minute after their last write, since it may be a late retry of one that is stored.
We held that no fix was possible, because [no bounded memory tells the two apart](forgotten-producer-stores-twice.md). That is so, but the refusal was the wrong side to take. A real Kafka stores such a batch, so a healthy producer with default settings
carries on there, while on Cleave it had to raise its epoch, which in a failover can stop it or store another topic's records twice. The refusal only protected a producer whose `message.timeout.ms` is above the documented ten minutes, and did so by stopping it.
Such a batch now resumes like any other of librdkafka's. The price is that this very late retry is stored twice, as it is by Kafka, and as Java's was already.

**Tests.** `LibrdkafkaProducerTest`, `ResumptionsTest` and `TopicTest.aForgottenProducerResumesWithOldTimestampsToo`. `RecordsOracleIT` shows that Kafka stores a stranger's batch.
