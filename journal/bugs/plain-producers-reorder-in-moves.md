# A move reordered the records of a librdkafka producer with default settings

Status: partly fixed.

**Found by** independent testing, in one run of a load, where kafka-python 2.3 showed it too.

**Cause.** librdkafka's log shows it. It hears of the new leader while batches are still on their way to the former one, and sends the next ones there at once. The earlier ones are then refused, and stored behind them.

**Fix.** A connection that has carried batches without sequence numbers is shown a moved partition without a leader for 200 ms (`LeaderChanges`). The client holds its records back meanwhile, and the refused ones return to their places in its queue.
It gets no hint at the new leader in a refusal either.

Five producers wrote to six partitions each while routing partitions were moved for 70 s, on a crowded machine. Each row is one run.

| build | moves | times that the order broke | records out of order |
| --- | --- | --- | --- |
| before | 171 | 31 | 399 |
| after | 174 | 2 | 18 |

**Cost.** Such a producer asks for metadata once more in a move, about 250 ms later. In the second run, a partition's waits of over 0.2 s had a median of 0.5 s, and the longest was 4.3 s. They weren't measured in the first.

**Why the rest stays.** The batches have no numbers, so the new owner can't know that one is missing, and the node that is asked for metadata can't know what is under way to another. The client may also ask over a connection that has carried no records.
Passing the batches on from the former owner would only race the direct ones. A home node would be exact, but a client's first request doesn't show that it is such a producer, so every librdkafka client would pay a hop. kafka-python 2.3 wasn't run.

**Tests.** `LeaderChangesTest`, whose second test is expected to fail.

Known issue: A directly connected producer that retries without idempotence, as librdkafka's does by default, can store records out of order after a fault: when an owner stays frozen for over 10 s or is cut off, or when the network holds a batch or its refusal for over 200 ms during a move. Set `enable.idempotence=true`, or use a gateway.
