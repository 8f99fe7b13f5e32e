# An aborted transaction's sequence numbers tore the next one

Status: fixed.

**Found by** scripting [librdkafka's failures under faults](rdkafka-transactions-fail-under-faults.md), before transactions were on. The random runs had shown only errors. The scripts showed wrong answers.

**Cause.** When librdkafka aborts, it drops the batches that wait to be repeated, and gives their sequence numbers to the next transaction, in the same epoch. Such a batch may be stored, or still under way.
The simulated producers took a new epoch in that case, so they never did it.

| the aborted batch | the next transaction | Kafka 4.4 | Cleave before | now |
| --- | --- | --- | --- | --- |
| was stored, but unanswered | sends the same record | commits without it | the same | commits it |
| was stored, but unanswered | sends two other batches | a fatal error | commits **only the second**, or a fatal error through a gateway | commits both |
| is held up, with another behind it | sends a record, and then the two arrive | commits the second **aborted** record | the same | commits only its own |

In the second row the first batch was sent back, the second happened to have the next number, and librdkafka takes an acknowledgement for one of all earlier batches too.

**Fix.** From release 2.0 on, librdkafka answers `UNKNOWN_PRODUCER_ID` for an abort by getting a new epoch, and then reports the abort as a success. So each of its aborts is carried out and given that answer.
That costs an abort one more round trip and write, and fences every batch of the old epoch, as KIP-890 does for Java.

For other clients of the old protocol, `ReusedSequences` confirms a retry only if its batch lies in the open transaction, and refuses all of an epoch's batches once two have had the same number. The transaction then fails, and can be repeated.
This came first, and isn't enough by itself: if only the second batch of the second row reaches the owner, nothing shows that it isn't the first.

**Test.** `AbortFault` plays the rows with librdkafka 2.0.2 against Kafka, nodes and a gateway, and again under the name of release 1.9.
