# In a slow failover Metadata said that a topic had one partition

Status: fixed.

**Found by** an independent tester of the Kafka protocol.

**How it showed.** Sarama hashed keys modulo 1, and 183 of 1,237 acknowledged records went to another partition than their key's.

**Cause.** After 4 s without an owner, `ClusterMetadata` made up a list of one leaderless partition.

**Fix.** That answer lists no partitions.

**Cost.** None beyond that of [the related fix](slow-failover-skips.md).

**Test.** `OwnerlessMetadataIT`.
