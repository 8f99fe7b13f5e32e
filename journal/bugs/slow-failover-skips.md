# A slow failover made a Java group rebalance and skip records

Status: fixed.

**Found by** an independent tester of the Kafka protocol.

**How it showed.** After a failover of over 4 s the group rebalanced, lost its uncommitted positions, and skipped 72 of 361 records.

**Cause.** The whole topic got `LEADER_NOT_AVAILABLE`, and Java's consumer drops such a topic from its view.

**Fix.** A node or gateway closes the connection instead, so that the client keeps what it knew (`OwnerlessTopics`). A connection that has carried a producer's request still gets the error, since closing it would hold up its other topics.

**Cost.** While one of its topics has no owner, a client that isn't known to be a producer gets no metadata about its other topics either, and keeps asking. `FrozenOwnerIT` now has its raw client say that it is a producer.

**Test.** `OwnerlessMetadataIT`.
