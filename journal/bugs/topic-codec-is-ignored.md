# `compression.type` was ignored, which crashed a consumer that relied on it

Status: fixed.

**Found by** independent testing.

**How it showed.** A topic had `compression.type=gzip`, and a producer used lz4. kafkajs, which has only gzip, crashed.

**Cause.** The setting was taken for a matter of disk space, and only stored.

**Fix.** The owner has a batch in another codec compressed anew before it stores it (`Recoder`). Later batches for that partition wait behind it. An uncompressed batch stays as it is, since every reader can read it.

| other option | why it lost |
| --- | --- |
| Refuse the setting. | Programs that create such topics would stop, and so would a migration. |
| Compress where a request is checked. | That thread doesn't know the topic's settings, least of all on a relay or during a hand-over. |
| Compress on the node's thread. | One batch can inflate to 16 MiB, and the node would miss its heartbeats. |
| Compress for each reader. | Every read would pay, and a response's size wouldn't be known beforehand. |

**Cost.** A node uses one thread for all such batches, so their producers are slower than before. As in Kafka, a batch that has grown beyond `max.message.bytes` is refused.

**Tests.** `RecodingTest` checks the order, the limit and a move, and `KafkaBatchFormatTest` each codec.
