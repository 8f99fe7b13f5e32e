# librdkafka's transactions can fail although they have time left

Status: partly fixed.

**Found by** independent testing on f7b1e868, with `lab/episodes.sh transactions 1 108 rings,hold,split-restart,two-zones,hold`. Three transactions of librdkafka 2.0.2 failed, and two when the run was repeated on 932a811c.

| error | cause | Kafka 4.4 |
| --- | --- | --- |
| `OUT_OF_ORDER_SEQUENCE_NUMBER`, with "skipped" or "rewound" sequence numbers | [Fixed](aborted-numbers-tear-the-next-transaction.md). | It fails too, or loses a record. |
| a fatal `INVALID_TXN_STATE` for an abort | The transaction's only addition was lost or refused, and the abort came over a new connection. The coordinator gets the same bytes as [after an unanswered commit](abort-confirmed-after-commit.md), so it mustn't confirm it. | the same |
| `_AUTHENTICATION` or `_SSL`, which ask for an abort | A server died during the client's handshake or login. The error is the client's own. | not tried |
| `COORDINATOR_LOAD_IN_PROGRESS` for its offsets, which asks for an abort | Seen once, through a gateway, 19 s into a full restart. librdkafka gave that answer up after 3 s, which was its socket's timeout there. | not tried |

**A move** can set the second off, if the application aborts before librdkafka has repeated its first addition at the new coordinator. Through a gateway the addition follows the move. A `flush` before the abort waits for the addition.

| option | outcome |
| --- | --- |
| The former owner passes the addition on. | This was the first plan, and it would have been worse. If librdkafka sees the refusal before its application aborts, it sends no abort at all. The transaction would time out, and fence an idle producer. |
| The former owner confirms the abort itself. | Not built. librdkafka hangs up as soon as it reads the addition's refusal, and would seldom read that answer. |
| The former owner tells the new one that a transaction has been begun. | Built, and withdrawn as [a patch](../patches/tell-of-refused-additions.patch). The new owner then counts the producer's last ending as an abort, which takes no new bytes and opens nothing. |

That news counts only if it names the connection of the producer's last served request, and only at an owner in the sender's ring. So a late copy can't turn a later commit into an abort.
It is sent once and not answered, so the abort can overtake it. Its test with librdkafka passed four times, and then failed in the whole build with the same fatal error, on a calm machine. That race is the likely cause, but no log shows it.
The former owner would have to hold its refusal until the new one has answered. There was no time to build that and have it tested independently. With both guards removed, the patch's scripted tests fail, but 200 random seeds don't.

**Test.** `AbortFault.ITS_ADDITION_IS_LOST` plays the second against Kafka, nodes and a gateway. The patch has the move.
