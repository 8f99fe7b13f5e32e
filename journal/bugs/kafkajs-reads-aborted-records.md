# kafkajs read aborted records, and skipped committed ones

Status: fixed.

**Found by** independent testing, before transactions were on, with no fault. In a minute kafkajs delivered 346 aborted records and skipped 15 committed ones, through its home node and through a gateway alike.

**Cause.** kafkajs takes at most one entry of a fetch's list of aborted transactions at each record. If several had begun before the fetch's offset, their entries took effect too late: after their records, or even after their markers.
Kafka lists them in the same way, but this wasn't tried there.

**Fix.** Each entry names its transaction's first batch in that answer, and one without a batch there is left out. It is the batch's first offset even if the fetch begins inside it, since librdkafka compares those.

**Test.** `TransactionalBatchesTest`.
