# A retry is stored twice once its topic has forgotten the producer

Status: settled.

**Who found it.** We did, by reasoning, when [topics began to forget producers](../producers.md).

**Why no fix is possible.** Take two runs in which a producer's batch goes unanswered and is retried much later. In one it was stored, and in the other it wasn't. The right answers differ, so a server must remember something
for each producer that has ever written, without end. Any bound on its memory makes the two runs look the same. A longer memory only moves the limit, and turns more newcomers away.

Refusing in doubt is what Cleave does, and its own client then reports `UNKNOWN`. But Kafka's Java producer answers that refusal by sending the records again under a new epoch, from sequence 0, which are the bytes of a healthy producer that was idle.
A fatal refusal would stop every producer that had been idle for that long. A first batch is also the same as a newcomer's, apart from its timestamps, which the producer chooses.

**The test.** `TopicTest.aForgottenProducerThatRenumbersItsRetryHasItStoredAgain`.

**How it was settled.** A real Kafka 4.4 stores the retry again once its `producer.id.expiration.ms` has passed, as `KafkaFaultsIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#producers), and the tests assert it. Cleave forgets sooner than Kafka's day only above 5,000 producers in one topic, where Kafka's memory has no bound.
