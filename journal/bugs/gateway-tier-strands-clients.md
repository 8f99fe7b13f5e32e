# librdkafka and kafka-python stopped for good in a tier of gateways, although one was up

Status: partly fixed.

**Found by** independent testing.

**How it showed.** Clients listed two gateways, which were stopped in turn. kafka-python stood still at the first stop, and librdkafka at the second.

**Cause.** Every gateway named only itself, under the same id. kafka-python never returns to its bootstrap list. librdkafka gave that id to its entry for the first address, and overwrote the address when the second gateway claimed the id.

**Fix.** librdkafka, and any software that Cleave doesn't know, is shown each gateway under an id of its own. With security on, kafka-python is also told of the other gateways, as brokers that lead nothing. Gateways learn of each other by announcing themselves to one node (`GatewayRoll`), so nothing has to be configured.

**What was rejected.** Own ids for all clients would strand Sarama, which follows its coordinator only to a new address. With own ids kafka-python would also change its leader whenever it asks another gateway, with batches under way.
Listing the nodes would lead it away from the gateways. An option that names the peers would leave the default unsafe.

**Why the rest stays.** Without security, the list [led clients to another cluster](tier-leads-to-other-cluster.md). kafka-python ignores an answer without brokers, so nothing sends it back to its bootstrap list.
With security, a gateway that has no client with a token can't show a node that it belongs to the cluster. Another token's word won't do, since a client would then send its own token to an address that a stranger chose.

**Cost.** A secure gateway sends a node one small request every 5 s for each token in use, and one before each of kafka-python's requests for metadata.

**Tests.** `TierTest`.

Known issue: kafka-python waits for its own gateway to return, unless security is on and its token has lately used another. Put a tier behind a load balancer.
