# A rolling restart makes Sarama store a record twice

Status: open.

**Found by** independent testing, in six stops by SIGTERM under 18 producers, with no fault.

**How it showed.** Sarama's default producer stored one record twice in two of the six stops, and with `acks=0` it lost one. A writer with requests like kafka-go's lost one record for each restart.
No confirmed record was lost. The producers of Java, librdkafka and kafkajs lost and repeated nothing.

**Cause, inferred and not proved.** `Farewell` ends only the connections whose appends go through a lane. A home's clients go through its inner gateway, so the node exits with a request of theirs begun, and Sarama sends that again.
The other writer probably sends its first record after the restart into a pooled connection that the stopped process has closed.

**The likely fix.** A stopping node should agree to be nobody's home, and give its homes' connections to `Farewell` too. It wasn't built, since there was no time left to test it. There is no test yet.

Known issue: Sarama's default producer can store a record twice when its home node is stopped, and with `acks=0` can lose one. Set `Producer.Idempotent`, or use a gateway. A writer with `acks=0` that notices no hang-up, as kafka-go's by its source, can lose one record for each restart of a node.
