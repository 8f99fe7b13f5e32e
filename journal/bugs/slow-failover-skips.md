# A slow failover made a Java group rebalance and skip records

Status: fixed.

**Found by** an independent tester of the Kafka protocol.

**How it showed.** After a failover of over 4 s the group rebalanced, lost its uncommitted positions, and skipped 72 of 361 records.

**Cause.** The whole topic got `LEADER_NOT_AVAILABLE`, and Java's consumer drops such a topic from its view.

**Fix.** A node or gateway closes the connection instead, so that the client keeps what it knew (`OwnerlessTopics`). That is done only for a connection that has named Kafka's Java client and carried no producer's request. The first version closed every connection that hadn't produced. An independent tester of the fix showed that this [held up a new producer's healthy topics](new-producer-held-up.md). kafka-python's consumer names no software, and gets the error as before.

**Cost.** While one of its topics has no owner, a Java client that isn't yet known to be a producer gets no metadata about its other topics either, and keeps asking.

kafka-python 2.0's consumer was tried in the same failover of 7 s, and neither rebalanced nor skipped a record.

**Test.** `OwnerlessMetadataIT`.

**Since then** [the guess at the client has gone](../metadata-in-an-outage.md).
