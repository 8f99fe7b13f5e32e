# After a slow failover, a default Java producer's sends hung for two minutes

Status: fixed.

**Found by** independent testing, with a script that showed it in two runs of two. It also failed the audit once by chance.

**How it showed.** The producer logged `Can't find batch created for topic id AAAAAAAAAAAAAAAAAAAAAA`. About 3,500 sends to 16 topics were unanswered 48 s after the faults, on a healthy cluster, and 31 failed at the delivery timeout. No confirmed record was lost.

**Cause.** A topic whose owner has been silent for 3.5 s is shown without a leader or an id, and the producer forgets the id that it knew. A refusal of the woken owner then named the heir. With a leader and no id, the producer sent the id zero.
It can match no answer to that, and throws before it completes any later batch of the response.

**Fix.** A Produce request from version 13 on that has the id zero ends its connection, before any of it is stored. The producer then asks for metadata and sends the batches again.
The check is in the parser that nodes, homes and gateways share, so it doesn't matter how the client came by its leader.

| other option | verdict |
| --- | --- |
| Name no leader in refusals. | Every move would cost Java's clients a request for metadata and a backoff. |
| Answer with an error. | From version 13 on an answer has no name, so the producer couldn't match that either. |
| Show the id of a topic whose owner is away. | Only its owner knows it. |

A consumer without an id fetches by name, and isn't affected.

**Test.** `UnknownTopicIdTest`.
