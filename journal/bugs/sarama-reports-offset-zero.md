# Sarama reported offset 0 for some records that it had sent again

Status: fixed.

**Found by** an independent tester of the clients, and repeated by a developer on real processes. Eight producers sent 24,000 records to one partition, and their answers were lost three times for 1.5 s. No send failed and each record was stored once,
but 2,147 were reported at offset 0. With a partition for each producer, every offset was right.

**Cause.** [Sarama batches its retries anew](sarama-rebatched-retry.md), so one batch can have stored records and new ones. If another producer's records lay between the two parts, Cleave answered `DUPLICATE_SEQUENCE_NUMBER` with no offset.
Sarama 1.22 takes that for success, and leaves each message's offset at 0, which is another record's.

**Fix.** Sarama is told of a success, at minus the number of records in the batch. It counts on from there, so each of them has a negative offset. That means "stored, but the offset is unknown", as -1 does in Kafka's Java client.
The same goes for a retry so old that its offset is forgotten.

**Cost.** The application still doesn't learn those records' offsets. No answer could tell it: there is one offset for a batch, and these records aren't next to each other. We read Sarama's handling of the other answers, and built none of them:

- Storing the whole batch again would give true offsets, and store records twice.
- After a retriable error it sends the same batch again, until it gives up. After a closed connection it batches anew by its own timing, which may give the same batch.
- A final error reports stored records as failed, so an application that sends them again doubles them. That was the earlier bug.

**Test.** `RebatchedRetryTest.noOffsetIsNamedIfAnotherProducersRecordLiesBetweenTheParts`, which fails without the fix.

**What was run.** The same case with the real Sarama, once directly and once through a gateway. Each time all 24,000 sends succeeded and were stored once. Of them 7,183 and 8,701 had negative offsets, and every other offset was right.
