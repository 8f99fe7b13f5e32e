# librdkafka's transactions can fail although they have time left

Status: open. Transactions are off by default.

**Found by** independent testing on f7b1e868, with `lab/episodes.sh transactions 1 108 rings,hold,split-restart,two-zones,hold`. One run without `hold` didn't show it.

**How it shows.** Three transactions of librdkafka 2.0.2 failed in that run. No record was lost or repeated, and no outcome was reported wrongly.

| error | what is known |
| --- | --- |
| An abort got `INVALID_TXN_STATE`, which is fatal. | It is probably the price of [another fix](abort-confirmed-after-commit.md), since the ring was changing often. |
| `OUT_OF_ORDER_SEQUENCE_NUMBER`, with "skipped sequence numbers" | The client had just purged a numbered batch, in aborting the transaction before. So it may be the client's own fault. |
| The same error with "rewound sequence number", which is fatal | It followed a request's timeout and a `NOT_LEADER_OR_FOLLOWER`. The cause is unknown. |

librdkafka also aborts a transaction when a TLS handshake or a login is interrupted. None of these has been tried on Kafka.

**Test.** Only the command above, whose timing differs in each run. The build has no test that is expected to fail for this.
