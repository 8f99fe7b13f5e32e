# Java's clients before 4.0 never move to another gateway

Status: open.

**Found by** independent testing.

**How it showed.** Clients 3.9 listed two gateways, and stood still for as long as theirs was away.

**Cause.** By default they ask only the brokers that Metadata has listed, and a gateway lists only itself.

**Why it stays.** Only a list of the other gateways can move them. That was tried for kafka-python, and without security it [led clients to another cluster](tier-leads-to-other-cluster.md). These clients name no cluster either.
With security on, such a list would be safe, but it hasn't been built for them.

**Test.** `TierTest.javasClientIsToldOfAnotherGateway`, which is expected to fail.

Known issue: Kafka's Java clients before 4.0, as in Spring Boot 3.5, wait for their own gateway of a tier to return. Set `metadata.recovery.strategy=rebootstrap`, or put the tier behind a load balancer.
