# A rolling restart makes Sarama store a record twice

Status: fixed.

**Found by** independent testing, in six stops by SIGTERM under 18 producers, with no fault.

**How it showed.** Sarama's default producer stored one record twice in two of the six stops, and with `acks=0` it lost one. A writer with requests like kafka-go's lost one record for each restart.
No confirmed record was lost. The producers of Java, librdkafka and kafkajs lost and repeated nothing.

**Cause.** `Farewell` ended only the connections whose appends go through a lane. A home's clients go through its inner gateway, so the node exited with a request of theirs begun, and Sarama sent that again.
A gateway had no tidy stop at all, and nor had a node that couldn't hand over. And a client that never reads doesn't notice an ordinary hang-up: its next write succeeds, and vanishes.

**The fix.** Before any such process exits, it stops accepting connections and [ends its producers' connections](../../docs/internals/moves.md#stopping). One that has carried `acks=0` always ends with a reset, also in a crash.

| option | verdict |
| --- | --- |
| Send a home's clients away with the direct ones, before the eviction. | By its source, kafkajs connects to the same address again until that is refused. An inner gateway works after the eviction too. |
| Stop accepting connections that early. | After 3 s the other of two homes would take itself for cut off. |

With `acks=0`, a request that crosses the reset is still lost. Nothing else makes Sarama leave a broker, and nothing tells when it will write next.

**Test.** `ConstantMovesIT.norWhenHomesAndGatewaysAreStopped`.
