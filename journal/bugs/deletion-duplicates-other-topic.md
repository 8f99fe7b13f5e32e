# Deleting one topic made librdkafka store another topic's records twice in a failover

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** Twelve default idempotent producers had each written once to a topic that was later deleted and created again. They next wrote to it while the owner of their other, busy topic was paused.
In three pauses 25, 61 and 0 records of the busy topic were stored twice, and no delivery reported an error.

**Cause.** By reading: the new topic doesn't know the producer and says so. librdkafka then raises its epoch, and renumbers its unanswered batches for every topic, among them some that are stored.

**Fix.** The topic takes up librdkafka's numbering wherever it stands, so its epoch stays. That is safe only if the batch has no predecessor left. When a batch is sent back, librdkafka waits until none of that
partition's is under way, at any node, and starts again from its oldest. So the batch is sent back twice, and is stored when it comes a third time with no earlier one in between (`Resumptions`).
A gateway says whose each batch is, and passes those refusals on. The topic never acknowledges numbers below the one at which a producer resumed.

Letting the new topic inherit the deleted one's producers was dropped. It would keep deleted topics in memory for a day, wouldn't help a forgotten producer, and would be wrong for a client that numbers from 0 again.

**Cost.** Such a batch takes two more round trips and backoffs, which made 0.3 s in one run. A node remembers 65,536 such producers at most, each for a minute. The APPEND record of that batch has its sequence number.
As on Kafka, a batch that was stored just before the deletion, and never answered, is stored again in the new topic.

**Tests.** `LibrdkafkaProducerTest`, which fails without the fix, and `TopicTest.aProducerResumesAnywhere…`.

**What was run.** The tester's script showed no duplicate in 8 pauses, in 8 kills that lost the last answers, or in its control.
Also, 24 producers wrote to a topic of 8 partitions that half of them had written in its earlier life, while the owner of their first batches was paused or killed, or the topic was deleted under them.
In 7 trials directly, 4 through a gateway and 2 with security on, no record was stored twice or out of order, and no delivery failed.
