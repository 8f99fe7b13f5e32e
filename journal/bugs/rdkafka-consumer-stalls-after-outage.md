# A librdkafka consumer that joined during a short outage read nothing for five minutes

Status: partly fixed.

**Found by** independent testing of [the first fix for its skipped records](slow-failover-skips-rdkafka.md), which had brought it.

**How it showed.** A topic's owner was out of reach for 20 s. Consumers that were joining their groups read their first record 283 s after the cluster was healthy again.

**Cause.** A node closed the connection when the owner hadn't answered for 4 s. librdkafka tries a Metadata request three times, and its group then waits for the next periodic refresh.

**Fix.** Its request [is held](../metadata-in-an-outage.md) until there is an answer, and its other answers pass it. So is its request for all topics, which a subscription by pattern sends. It now takes an outage of three of the client's own timeouts, which is 3 minutes, to use up the tries.

**Test.** `OwnerlessMetadataIT.librdkafkasRequestIsHeldUntilTheOwnerIsBack` and `OwnerlessTopicsTest`.

**Why the rest stays.** In the source of 2.0.2, a group that waits for metadata is woken only by the answer to that request or by the periodic refresh. A new connection asks only about topics that the client already reads, so closing one doesn't help.
Answering with an error before the tries are used up would wake it. But a running consumer sends the same request, and [loses its positions](slow-failover-skips-rdkafka.md) at that answer. Only [a second copy of every topic](../metadata-in-an-outage.md) would end it.
`OwnerlessTopicsTest.librdkafkasLastTryIsAnswered` is expected to fail. It shows the server's side, since the client's takes three minutes.

**The attempt.** We answered with that error after 4 s, and ran two consumers of librdkafka 2.0.2 through a gateway, while their topic had no owner for 45 s. A `socket.timeout.ms` of 6 s used their tries up sooner.
The stall ended, but a record was skipped, so this was taken back. Each row is one run.

| | the consumer that joined meanwhile | the one that was running, without a commit |
| --- | --- | --- |
| the request is held | read none of 50 records in 40 s | kept its partition, and read all 50 |
| it gets an error | read all 50 | lost its partition, and read 49 |

Known issue: A librdkafka consumer that joins while one of its topics has no owner for over 3 minutes may read nothing for up to 5 minutes after that has ended. Restart it, or lower `topic.metadata.refresh.interval.ms`.
