# A stored record with millions of headers exhausts a Java reader's heap

Status: fixed.

**Found by** an independent tester, as a lead from [a retry that ended a node](sarama-retry-kills-node.md). It then showed on real processes.

**How it shows.** A gzip batch of 16 KB held one record with 8,000,000 empty headers. A node stored it, and the node and a gateway served fetches and searches by time, with heaps of 512 MB.
With that heap, `cleave topic consume` ended with `OutOfMemoryError`. Cleave's client logged the error and had no answer to `read` after 20 s, and it could still append. With 2 GB both read the record.

**Cause.** Both parse records with Kafka's classes, which make three objects of each header of two bytes. The command uses Kafka's own consumer.

**Fix.** A node refuses such a batch with `INVALID_RECORD` (`HeaderLimit`). A batch may have 1,048,576 headers. Each one beyond a record's first 1,024 needs two bytes of the batch as it is stored, which it has without compression.
So a poll of 500 records from a fetch of 1 MiB has about a million at most.

**Test.** `ManyHeadersTest`.

**Cost.** Kafka stores such batches, so a program that compresses records with thousands of equal headers must now send them uncompressed. Batches that are stored already stay as they are.
Cleave's client parses a whole fetch at once, so dozens of batches that each inflate to 16 MiB still need a large heap, with or without headers.

**Wrong guesses.** It was first settled as behaviour, because a real Kafka 4.4 stores and serves the same record. A parser of our own would have helped only Cleave's client, and a limit for each batch alone lets one poll bring dozens.
