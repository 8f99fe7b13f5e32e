# An older client writes to another cluster that has taken its cluster's address

Status: open.

**Found by** reading the code, and then shown on real processes by a developer. A producer and a consumer of Kafka's Java client 3.9 carried on, on all 12 topics, at a newly founded cluster.

**Cause.** Before KIP-1242 no request names a cluster. Metadata names it in the answer, but the clients don't stop when it changes.

**Why no fix is possible.** Such a client sends the same bytes as one that was started for the new cluster. A producer id could carry a mark of its cluster, but a producer whose id is refused asks the same address for another, and consumers and plain producers have none.
Only something that the client is configured with can tell the two apart, and that is what security provides.

**Test.** `ReusedAddressTest`.

**On Kafka.** A real Kafka 4.4 that is formatted anew takes the records of Java's client 3.9 and of librdkafka too, as `KafkaFaultsIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#waits-and-addresses), and the tests assert it.

Known issue: Without security, clients other than Java's from 4.4 on read from and write to another cluster that has taken their cluster's addresses. Their requests name no cluster. Turn security on.
