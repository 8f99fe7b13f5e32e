# In a tier of gateways, lists of groups hang or have each group twice

Status: partly fixed.

**Found by** independent testing of [the fix for stranded clients](gateway-tier-strands-clients.md), which had brought it.

**How it showed.** While one of two gateways was stopped, a new kafka-python admin client of the other got no list. After its return, librdkafka listed every group twice.

**Cause.** Both ask every broker that they know, and each gateway answers with all groups.

**Fix.** Other gateways are listed only in Metadata that names topics, which kafka-python's admin client doesn't keep.

**Why the rest stays.** By its source, librdkafka 2.0 never forgets a broker's id. One id for all gateways makes its producers stop for good, which is worse. Gateways can't divide the groups, since none knows which others a client will ask,
and a wrong guess would shorten the list. An admin client's requests for metadata are also those of a producer.
In that source only an id makes the client keep an address, no answer takes an id away, and both calls for groups ask every entry that has one. So a client that can return to a gateway also asks it.

Release 2.10 forgets brokers that Metadata no longer names, by its changelog and its source. With 2.14.1, all seven lists were right while two gateways were stopped in turn.

**An attempt.** Release 2.0 gives an id to a bootstrap entry only if the two addresses are spelt alike. So a patched gateway showed one id for all, at another spelling of its address. The bootstrap entries then keep their addresses,
and nobody asks them for groups. Each row is one run of librdkafka 2.0.2 on real processes, with two gateways that were stopped in turn.

| the address 127.0.0.50 shown as | result |
| --- | --- |
| `127.00.0.50`, with and without security | All seven lists and sends were right. Sixty producers that had just started stored nothing twice or out of order. |
| `0x7f.0.0.50`, with security | The list failed with an SSL error. |
| what the client's own list has | At the second stop the admin client got no metadata, and at the third a send went unanswered. |

It was left out. An address such as 192.168.10.20 has no part below 8, so a leading zero means one number to the resolver and another to the check of the certificate. A host name could be shown in other capitals, which wasn't run.
But a gateway can't know the client's spelling, and whoever copies the shown one into a bootstrap list gets the last row, which is worse than this bug. Every librdkafka client of every gateway would also see an address that nobody configured.

**Tests.** `TierTest.librdkafkaKnowsOneBrokerAfterUsingTwoGateways`, which is expected to fail.

Known issue: Before release 2.10, a librdkafka client that has used several gateways of a tier lists each group once for each, and its list fails or is called partial while one is stopped. Upgrade it, or give admin clients one gateway or a load balancer.
