# Sarama's idempotent producer reported errors for stored records after a lost answer

Status: fixed.

**Found by** reading the fix for [kafkajs's lost records](kafkajs-acked-not-stored.md), and then shown on real processes by a developer. After one lost answer, 199 stored records got that error, and so did all 1,000 later ones, which weren't stored. b7274e2 did the same (197 and 1,000), so that fix didn't cause it.

**Cause.** After a lost connection Sarama 1.22 forms its batches anew. A retry can then be part of a stored batch, or begin in it and run past its end. The topic calls both out of order, and Sarama never fills the gap that this leaves.
b7274e2 acknowledged the first kind unseen, which saved a record or two in these runs, and refused the second kind too.

**Fix.** If a batch of Sarama's begins within one of its last five, the owner reads the stored batch back and compares their keys, values and headers (`RebatchedRetries`). What agrees is acknowledged at its offset, and what runs past the end is appended as a batch of its own.
Anything else is refused as before. Sarama is known by its version of Produce, which is 3, or by its default client id. kafkajs is left out, since from it such a batch is another send.

**Cost.** Such a retry takes a read and up to two more log writes. A node compares 8 at a time. If another producer's records have come between the two parts, Sarama reports [a success with negative offsets](sarama-reports-offset-zero.md).
If the stored records have been deleted meanwhile, nothing can be compared, and the retry is refused. A later Sarama that uses another version and its own client id is treated as before.

**Test.** `RebatchedRetryTest`, of whose 7 cases 6 fail without the fix.

**What was run.** The script that showed it had no failed send in three runs, or in its control. A heavier one had 24 producers send 144,000 records while answers were lost for 3 s. At b7274e2, 64,821 sends failed in one of two runs.
With the fix none did, in three runs directly and two through a gateway, and each record was stored once, at its offset.
