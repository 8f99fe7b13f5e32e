# A librdkafka consumer that joined during a short outage read nothing for five minutes

Status: fixed.

**Found by** independent testing of [the first fix for its skipped records](slow-failover-skips-rdkafka.md), which had brought it.

**How it showed.** A topic's owner was out of reach for 20 s. Consumers that were joining their groups read their first record 283 s after the cluster was healthy again.

**Cause.** A node closed the connection when the owner hadn't answered for 4 s. librdkafka tries a Metadata request three times, and its group then waits for the next periodic refresh.

**Fix.** Its request [is held](../metadata-in-an-outage.md) until there is an answer, and its other answers pass it. So is its request for all topics, which a subscription by pattern sends. It now takes an outage of three of the client's own timeouts, which is 3 minutes, to use up the tries.

**Test.** `OwnerlessMetadataIT.librdkafkasRequestIsHeldUntilTheOwnerIsBack` and `OwnerlessTopicsTest`.
