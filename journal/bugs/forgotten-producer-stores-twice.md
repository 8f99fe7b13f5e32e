# A retry is stored twice once its topic has forgotten the producer

Status: fixed.

**Who found it.** We did, by reasoning, when [topics began to forget producers](../producers.md).

**Why some limit must stay.** Take two runs in which a producer's batch goes unanswered and is retried much later. In one it was stored, and in the other it wasn't. The right answers differ, so a server must remember something
for each producer that has ever written, without end. Any bound on its memory makes the two runs look the same. A longer memory only moves the limit, and turns more newcomers away.

Refusing in doubt is what Cleave does, and its own client then reports `UNKNOWN`. But Kafka's Java producer answers that refusal by sending the records again under a new epoch, from sequence 0, which are the bytes of a healthy producer that was idle.
A fatal refusal would stop every producer that had been idle for that long. A first batch is also the same as a newcomer's, apart from its timestamps, which the producer chooses.

**The test.** `TopicTest.aForgottenProducerThatRenumbersItsRetryHasItStoredAgain`.

**On Kafka.** A real Kafka 4.4 stores the retry again once its `producer.id.expiration.ms` has passed, as `KafkaFaultsIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#producers), and the tests assert it. Cleave forgets sooner than Kafka's day only above 5,000 producers in one topic, where Kafka's memory has no bound.

**In a crowd the retry is now refused.** Independent testing pointed out that ten minutes is worse than Kafka's day. A final refusal needn't stop every idle producer, since a retry keeps its timestamps: only a batch that is as old as a forgotten write can be one.
That would also refuse each newcomer that writes old timestamps, so a producer's id now has the minute of its making in 16 of its bits (`ProducerIds`). Nothing new is stored.
Remembering everybody for a day was rejected, because a topic would then take only 10,000 producers a day. `ProducerMemoryTest.noStockProducersRetryIsStoredAgainAfterACrowdHasPushedItOut` shows the fix.

**What that costs.** In such a topic, a producer that is older than the forgotten writes, isn't known there, and writes timestamps as old, has those sends failed until it is made anew. Ids of one minute have 47 random bits instead of 63.

**Retries with newer timestamps.** kafkajs stamps each attempt anew, so that rule missed it. A crowded topic now keeps eight bytes for each stock producer that it forgets, for a day: a hash of its id and epoch, and how far it had counted (`PushedOut`).
A batch below that count is refused for good, and the next one is stored. The traces are stored from level 6 on. Below that, a move loses them.

There is room for 65,536. Once older ones have had to go, a stranger whose id is as old as those is refused while it is in epoch 0. Java raises its epoch unseen, librdkafka fails one batch, and kafkajs and Sarama must be made anew.
A Bloom filter was rejected because it would refuse healthy producers long before it was full, and a refusal of all idle producers because kafkajs never recovers from one.

Such a topic takes up to 512 KiB more, in memory and whenever it is written whole. `PushedOutTest` and the test above show the fix. After a day a retry is stored again, as on Kafka.
