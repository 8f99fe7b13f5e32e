# A home that was cut off from the other nodes kept its kafkajs clients

Status: fixed.

**Found by** independent testing of a fix.

**How it showed.** Four producers had nothing confirmed in a cut of 70 s, although their topic's owner was healthy. 3aceeb6 waited 0.2 s.

**Cause.** A node that had once reached the others agreed to be a home for good, and by its stale table named itself again.

**Fix.** A home keeps trying to connect to the others (`ReachWatcher`). When it has lost half of them, or one that another node reaches, it closes its clients' connections and is nobody's home until that is mended. The producers then waited about 7 s.

**Cost.** While half of the nodes are dead and no coordinator evicts them, kafkajs and Sarama get no metadata. At first a home watched only eight nodes, and in a larger cluster could miss a cut to another. It now also tries eight of the others each second, in turn, so with 100 nodes that takes up to 12 s longer.

**Tests.** `ReachWatcherTest`.
