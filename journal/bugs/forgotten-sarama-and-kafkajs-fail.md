# An idempotent Sarama or kafkajs producer could never write again to a topic that had forgotten it

Status: fixed.

**Found by** [the comparison with Kafka](../playing-against-kafka.md), which stores an unknown producer's batch whatever its sequence number.

**How it showed.** After their topic was made anew, every send of both clients failed, while on Kafka they carried on. A topic that forgets them after a quiet day gives the same answer.

**Cause.** Cleave answered `UNKNOWN_PRODUCER_ID`, which asks a producer to raise its epoch. These two never do.

**Fix.** They [resume as librdkafka does](deletion-duplicates-other-topic.md), once their batch has come back twice. kafkajs is known by version 7 of Produce on a connection that has named no software that Cleave knows.

**Cost.** That batch uses two of the client's retries. A producer that isn't recognised gets the refusal as before.

**Tests.** Two cases of `ClientFault` in `RecordsOracleIT`, with the real clients.
