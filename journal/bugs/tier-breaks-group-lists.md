# In a tier of gateways, lists of groups hang or have each group twice

Status: partly fixed.

**Found by** independent testing of [the fix for stranded clients](gateway-tier-strands-clients.md), which had brought it.

**How it showed.** While one of two gateways was stopped, a new kafka-python admin client of the other got no list. After its return, librdkafka listed every group twice.

**Cause.** Both ask every broker that they know, and each gateway answers with all groups.

**Fix.** Other gateways are listed only in Metadata that names topics, which kafka-python's admin client doesn't keep.

**Why the rest stays.** By its source, librdkafka 2.0 never forgets a broker's id. One id for all gateways makes its producers stop for good, which is worse. Gateways can't divide the groups, since none knows which others a client will ask,
and a wrong guess would shorten the list. An admin client's requests for metadata are also those of a producer.

**Tests.** `TierTest.librdkafkaKnowsOneBrokerAfterUsingTwoGateways`, which is expected to fail.

Known issue: A librdkafka client that has used several gateways of a tier lists each group once for each, and its list fails or is called partial while one is stopped. Give admin clients one gateway or a load balancer.
