# Records of kafkajs's idempotent producer were acknowledged and never stored

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** After one request had failed, or a gateway had been killed, later sends were confirmed at offsets that held other records: 24 of 37,492 in one run.

**Cause.** After a failed request, kafkajs gives its sequence numbers to whichever records it sends next. `ProducerState` took any numbers that the producer had used for a retry.

**Fix.** A topic keeps the size and a CRC-32C of the keys, values and headers of each stock producer's last five batches (`LastBatches`). A batch is a retry only if both match. Otherwise it is out of order, or an old duplicate if its numbers are older than those five. Timestamps are left out, since kafkajs stamps a retry anew. So different sends with the same numbers and exactly the same contents still count as one, which nothing in the request can tell apart. A producer's last batch that b7274e2 stored has no digest, and is judged as before.

**Cost.** A stock producer's idempotent batch takes 6 more bytes in the log, and the producer up to about 30 in each checkpoint and 88 of heap for each topic. Cleave's own client has no digests. b7274e2 can't read what has them. After such a refusal kafkajs fails its sends to that partition until it is made anew, as it does on Kafka.

**Test.** `ReusedSequenceTest`. It failed before the fix and passes with it. `TopicTest.aNewOwnerStillTellsARetryFromOtherRecordsWithItsNumbers` covers a hand-over.
