# librdkafka under another name stopped for good after its topic was made anew and moved

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** An idempotent producer of librdkafka 2.14 had the fatal error `UNKNOWN_PRODUCER_ID`.

**Cause.** The guard applied only to names that Cleave knew as librdkafka's, although bindings are told to give their own.

**Fix.** Every stock producer but Java's may number on in a topic that doesn't know it, as on Kafka.

**Tests.** `LibrdkafkaProducerTest.soDoesOneUnderABindingsName`. `RecordsOracleIT` has one difference from Kafka fewer.

**Cost.** Such a batch is sent back twice before it is stored.
