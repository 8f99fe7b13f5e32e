# While one topic had no owner, a new producer couldn't write its healthy topics

Status: fixed.

**Found by** an independent tester of [the fix that caused it](slow-failover-skips.md).

**How it showed.** A new librdkafka producer asked about both topics in one Metadata request. Every node hung up, and nothing was acknowledged in 25 s.

**Cause.** A connection was closed unless it had produced, and a producer without idempotence can't produce before it has metadata.

**Fix.** Only Kafka's Java client has its connection closed, and not if its `client.id` is a producer's default. A Java producer with its own `client.id` [may still wait](named-producer-held-up.md).

**Cost.** None.

**Test.** `OwnerlessMetadataIT`.

**Since then** [the guess at the client has gone](../metadata-in-an-outage.md).
