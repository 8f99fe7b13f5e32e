# A home that was cut off from the other nodes kept its kafkajs clients

Status: fixed.

**Found by** independent testing of a fix.

**How it showed.** Four producers had nothing confirmed in a cut of 70 s, although their topic's owner was healthy. 3aceeb6 waited 0.2 s.

**Cause.** A node that had once reached the others agreed to be a home for good, and by its stale table named itself again.

**Fix.** A home keeps trying to connect to the others (`ReachWatcher`). When it has lost half of them, or one that another node reaches, it closes its clients' connections and is nobody's home until that is mended. The producers then waited about 7 s.

**Cost.** While half of the nodes are dead and no coordinator evicts them, kafkajs and Sarama get no metadata. A home watches eight nodes, so in a larger cluster it can miss a cut to a single other one.

**Tests.** `ReachWatcherTest`.
