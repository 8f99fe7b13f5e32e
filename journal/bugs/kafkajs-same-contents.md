# A send of kafkajs's that repeats another's numbers and contents is stored only once

Status: open.

**Found by** reading the fix for [records that were acknowledged and never stored](kafkajs-acked-not-stored.md).

**Cause.** After a failed request, kafkajs gives its sequence numbers to the next send. If the failed one was stored and the next has the same keys, values and headers, the next is taken for its retry.

**Why no fix is possible.** kafkajs stamps a retry anew, so a retry and such a send are the same bytes. Storing or refusing the send would store or refuse every true retry. The topic then has those contents once, which is one of the two right outcomes
for a failed send followed by an acknowledged one. It is wrong only if the failed request was older than an acknowledged one whose numbers kafkajs reuses.

**Test.** `ReusedSequenceTest.anotherSendWithTheSameNumbersAndContentsIsTakenForARetry`.

**On Kafka.** A real Kafka 4.4 does the same with the real client, and also drops a send with other contents, as `RecordsOracleIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#producers), and the tests assert it.

Known issue: After a failed send, kafkajs's idempotent producer reuses its numbers, so a next send with equal contents is acknowledged and not stored. Make a new producer after a failed send.
