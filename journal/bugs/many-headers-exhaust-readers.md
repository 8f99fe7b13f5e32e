# A stored record with millions of headers exhausts a Java reader's heap

Status: settled.

**Found by** an independent tester, as a lead from [a retry that ended a node](sarama-retry-kills-node.md). It then showed on real processes.

**How it shows.** A gzip batch of 16 KB held one record with 8,000,000 empty headers. A node stored it, and the node and a gateway served fetches and searches by time, with heaps of 512 MB.
With that heap, `cleave topic consume` ended with `OutOfMemoryError`. Cleave's client logged the error and had no answer to `read` after 20 s, and it could still append. With 2 GB both read the record.

**Cause.** Both parse records with Kafka's classes, which make three objects of each header of two bytes. The command uses Kafka's own consumer.

**Why it stays.** Two fixes were considered, and neither was built. A parser of our own would help only Cleave's client. A limit on a batch's headers would refuse batches that are valid in Kafka's protocol,
and a fetch could still bring dozens of batches that each inflate to 16 MiB.

**Test.** `ManyHeadersTest`.

**How it was settled.** A real Kafka 4.4 stores and serves the same record, to the same parser, as `KafkaFaultsIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#waits-and-addresses), and the tests assert it.
