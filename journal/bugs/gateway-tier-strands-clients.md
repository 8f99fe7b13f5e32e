# librdkafka and kafka-python stopped for good in a tier of gateways, although one was up

Status: partly fixed.

**Found by** independent testing.

**How it showed.** Clients listed two gateways, which were stopped in turn. kafka-python stood still at the first stop, and librdkafka at the second.

**Cause.** Every gateway named only itself, under the same id. kafka-python never returns to its bootstrap list. librdkafka gave that id to its entry for the first address, and overwrote the address when the second gateway claimed the id.

**Fix.** librdkafka, and any software that Cleave doesn't know, is shown each gateway under an id of its own. With security on, kafka-python is also told of the other gateways, as brokers that lead nothing. Gateways learn of each other by announcing themselves to one node (`GatewayRoll`), so nothing has to be configured.

[A later fix](tier-breaks-group-lists.md) took the others out of lists of all topics. A producer begins with such a list, and may ask for nothing else for five minutes, so four of four new ones were stranded although security was on.
That list now names the others to a client with a producer's default id, and none of the four was. With another id, its request is that of an admin client.

**What was rejected.** Own ids for all clients would strand Sarama, which follows its coordinator only to a new address. With own ids kafka-python would also change its leader whenever it asks another gateway, with batches under way.
Listing the nodes would lead it away from the gateways. An option that names the peers would leave the default unsafe.

**Why the rest stays.** Without security, the list [led clients to another cluster](tier-leads-to-other-cluster.md). kafka-python ignores an answer without brokers, so nothing sends it back to its bootstrap list.
Listing a gateway only just after it has proved its cluster, or only as this one stops, doesn't make that safe. The client stays where it has been led, and follows that address when its owner points it elsewhere. No request says which addresses the user gave.
With security, a gateway that has no client with a token can't show a node that it belongs to the cluster. Another token's word won't do, since a client would then send its own token to an address that a stranger chose.

**An attempt** was to list the others at a second port, whose number follows from the cluster, so that a gateway of another cluster isn't there. A second process of a patched build stood in for each such port.
Four producers and four consumers of kafka-python 2.0.2 asked for metadata every 2 s, without security. Each row is one run.

| what was done | result |
| --- | --- |
| The gateways were stopped in turn. | No client stood still. |
| The other gateway was pointed at another cluster, and the clients' own was restarted. | No topic appeared in that cluster. |
| A firewall dropped the second port, as one would that was set up for today's gateway. | A consumer read nothing for 30 s while every gateway was up, and another after a restart. |

So it works only where operators open a new port, and elsewhere it stops clients that work today. It was left out.

**Cost.** A secure gateway sends a node one small request every 5 s for each token in use, and one before each of kafka-python's requests for metadata.

**Tests.** `TierTest`.

Known issue: kafka-python waits for its own gateway to return, unless security is on and its token has lately used another. A producer with a `client_id` of its own may also wait in its first five minutes. Put a tier behind a load balancer.
