# A record that is too large can make librdkafka's idempotent producer store other records twice

Status: partly fixed.

**Found by** an independent tester of the clients, and then traced by a developer.

**How it showed.** Twelve producers wrote directly, with one record in 150 over `max.message.bytes` and `socket.timeout.ms` at 3 s. In 24 random faults, 7 valid records were stored twice. With default timeouts, two runs stored one twice.

**Cause.** After any final refusal, librdkafka raises its epoch and renumbers what it still has for every partition. It waits for its requests to end first, but one that ends with a timeout or a lost connection may have been stored.
Its debug log shows this when one owner's answers are dropped for 5 s and another owner refuses a large record meanwhile. The valid record was stored twice in 3 of 3 trials, and once in both trials in which the other record fitted.

A real Kafka 4.4 does the same. Behind a proxy that passed the refusal on and then closed the connection, it stored the valid record twice in 3 of 3 trials, and once in both controls.

**Why the renumbering can't be prevented.** The large record can't be acknowledged, every final refusal raises the epoch, and sending it back until it times out [does so too](rdkafka-timeout-stores-twice.md).
Holding the refusal back only moves the moment, since no node knows when the producer has had its answers from all the others.

**Fix.** The owner of the valid record [refuses the renumbered batch](java-timeout-stores-twice.md). That page has the cost, and says why the rest stays.

**Tests.** `ReusedSequenceTest.soIsOneThatIsRenumberedAfterAnotherWasTooLarge`. In `RecordsOracleIT` the real client stores the valid record twice on Kafka, and once here.

Known issue: An idempotent librdkafka producer that sends batches with equal contents, or whose clock is fast, can store one twice if its answer is lost while another record is refused for good. A planned move loses no answer.
