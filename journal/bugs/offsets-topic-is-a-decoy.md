# Asking for `__consumer_offsets` made an empty topic of that name

Status: fixed.

**Found by** independent testing, after reports about lag monitors on another broker.

**How it showed.** A Metadata request that allowed creation, as Java's consumer sends by default, made an ordinary topic. A monitor that reads commits there would have seen no groups and no lag, without an error. Clients could append to it.

**Fix.** Metadata, Produce and CreateTopics create none of Kafka's three internal topics, and answer `INVALID_TOPIC_EXCEPTION` (`InternalTopics`).

**Options.** Making the names illegal everywhere would have locked away the records of such a topic that exists already, and kept it from being deleted. So one that exists stays an ordinary topic.
Serving commits under that name would need one log of all groups' commits, which is the bottleneck that [groups on the ring](../consumer-groups.md) avoid.

**Tests.** `InternalTopicsTest`, and `RecordsOracleIT`.
