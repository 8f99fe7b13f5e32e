# Home nodes for kafkajs and Sarama

**The problem.** With no fault, three splits made a default kafkajs producer [lose 31 of 19,900 confirmed records](bugs/kafkajs-send-vanishes.md), and one made a consumer [skip 89 of 1,200](bugs/kafkajs-skips-after-split.md).
Both are the client's defects, but Cleave moves partitions unasked.

| option | verdict |
| --- | --- |
| Advise a gateway. | The defaults would stay unsafe. |
| The old owner passes refused requests on. | It doesn't help in a failover, where the heir has already answered the same send. kafkajs also chooses partitions anew for each retry, so any retry among several brokers can lose records. |
| Each node names only itself, as a gateway does. | All load would land on the bootstrap nodes, and a client with one address would be stranded when that node fails. |
| A second port on each node, with a gateway behind it. | No recognition would be needed there, but every deployment would need new firewall rules and addresses. |
| Route for every client that isn't known to cope. | Renamed librdkafka, franz-go and every plain tool would pay a hop and lose sight of the owners. |
| Recognise each request by its version. | A client that was taken for kafkajs in Metadata but not in Produce would be refused for ever. |
| **A home node that has agreed.** | Chosen. |

Only the last was built; the others were rejected by reading the clients' sources.

**How it works.** The node that answers Metadata or FindCoordinator picks the home by rendezvous hashing, and asks it with `WillYouRoute`. The home remembers the client's token and id,
and from then on gives such connections' requests for owners to a `ClientSession`, the gateway's own class. A home that has restarted refuses once, the client asks for metadata, and the home is told again.
So a wrong guess costs a hop and never a hang. Only owners store appends, and the inner gateway names its ring to them like any other.

**What needed care.** The inner gateway has budgets of its own, since a request that held the node's memory or turn could wait for its own copy to be admitted. The token's quota is charged only by the owners.
A connection changes over only when nothing earlier is open on it. The gateway's module lies above the server's, so the node finds it as a service.

At first the inner gateway also failed the appends for a slow owner when its memory was crowded, as a gateway does. Six kafkajs producers with sends of 5 MB then stored 227 of 20,500 records twice, with no fault. So its clients wait instead.

**Starting points.** A home can fail too, and then these clients rejoin. [An earlier attempt](bugs/kb31-rejoin-at-a-new-coordinator.md) held that no server can know where a member wanted to begin. That was wrong once one process sees the member's
sync, its question for the end and its first fetch. Two simpler rules were rejected. Storing the end when it is asked for would make a Sarama that begins at the oldest record skip everything, since it asks for both ends.
Answering a later question for the end with the earlier end would be a stale answer.

**What it costs.** One more hop for these clients, whose speed wasn't measured. A consumer that never commits reads again from its starting point after a rebalance.
