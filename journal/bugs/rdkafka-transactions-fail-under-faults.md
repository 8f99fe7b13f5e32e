# librdkafka's transactions can fail although they have time left

Status: partly fixed.

**Found by** independent testing on f7b1e868, with `lab/episodes.sh transactions 1 108 rings,hold,split-restart,two-zones,hold`. Three transactions of librdkafka 2.0.2 failed, and two when the run was repeated on 932a811c.

| error | cause | Kafka 4.4 |
| --- | --- | --- |
| `OUT_OF_ORDER_SEQUENCE_NUMBER`, with "skipped" or "rewound" sequence numbers | [Fixed](aborted-numbers-tear-the-next-transaction.md). | It fails too, or loses a record. |
| a fatal `INVALID_TXN_STATE` for an abort | The transaction's only addition was lost or refused, and the abort came over a new connection. The coordinator gets the same bytes as [after an unanswered commit](abort-confirmed-after-commit.md), so it mustn't confirm it. | the same |
| `_AUTHENTICATION` or `_SSL`, which ask for an abort | A server died during the client's handshake or login. The error is the client's own. | not tried |
| `COORDINATOR_LOAD_IN_PROGRESS` for its offsets, which asks for an abort | Seen once, through a gateway, 19 s into a full restart. librdkafka gave that answer up after 3 s, which was its socket's timeout there. | not tried |

A move can set the second off, if the application aborts before librdkafka has repeated its first addition at the new coordinator. The former coordinator could prevent that by passing the refused addition on
with its connection, as it does for changes to a group. That isn't built. Through a gateway the addition follows the move. A `flush` before the abort waits for the addition.

**Test.** `AbortFault.ITS_ADDITION_IS_LOST` plays the second against Kafka, nodes and a gateway.
