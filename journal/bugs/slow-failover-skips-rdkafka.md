# A slow failover made librdkafka's group rebalance and skip records

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** An owner was killed while the coordinator was paused for 15 s. A consumer of librdkafka 2.0 refreshed its metadata meanwhile, lost all its partitions, and afterwards skipped 16 of 252 records
in partitions for which it had no commit yet.

**Cause.** [The same as for Java's consumer](slow-failover-skips.md), whose fix covered only that client.

**The first fix** closed librdkafka's connections that looked like a consumer's. On a new connection, a consumer that wants missing topics created sends the same bytes as a producer, so it was still misled.
Other consumers [stalled](rdkafka-consumer-stalls-after-outage.md).

**Fix.** [Metadata says only what the topic's other partitions prove](../metadata-in-an-outage.md), and otherwise nothing, to every connection that could be a consumer's.

**Test.** `OwnerlessTopicsTest`, `OwnerlessMetadataIT` and `SiblingsTest`.
