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

**Starting points, the second design.** The first took any fetch from the end for the member's, also on another connection, and [made groups skip their whole topic](bugs/oldest-group-starts-at-end.md). It also [needed the sync on that connection](bugs/sarama-skips-after-home-change.md).
A wrong point is Cleave's own doing and skips everything, while a missing one leaves the client as it is on Kafka. So every doubt now gives none.

| option | verdict |
| --- | --- |
| Store the first end unseen, and answer the member's later questions for the end with it. | It needs no guess at what the client wants. But a handler that asks for the end to know when it has caught up would get a stale answer. |
| Store the start when in doubt. | A consumer of the end would read the whole topic after a rejoin. |
| Show the home under one broker id, so that Sarama has one connection for everything. | By its source, kafkajs loses its coordinator whenever that id changes its address. |
| Store at the first fetch, and take it back if another comes from the start. | The point stays wrong if the member never fetches. |
| **Use only the member's connection, and wait until its session has outlived its own first fetch.** | Chosen, as `Beginnings`. Recognising kafkajs only makes it sooner. |

No rule can be exact for Sarama. A member that wants the start but has paused a partition sends nothing for it. If a reader of the end on the same client moves to this connection just then, the bytes are those of a member that wants the end.
That point is taken back if the member fetches within five minutes. A home that fails in the first 4 s of a group's life leaves no point in partitions with records, so the group also [keeps the ends that it was told](bugs/sarama-skips-after-early-rejoin.md).

A client asks for its leaders and its coordinator at different moments. If its home changes in between, neither node would see it begin, so the former home sends a member on when a session begins (`SessionStarts`).

**A home that is cut off** [sends its clients away](bugs/cut-off-home-strands-kafkajs.md). Going by the coordinator's silence was rejected, since homes must work without one. Giving way whenever any node is out of reach would
move every client when a node dies while the coordinator is away, so a home first asks whether another node does better.

**Who gets a home** was first decided by the versions of the two tested releases. It is now every unnamed client in the range of versions that Sarama's source can send. Sarama's later releases were read, and not run.

**What it costs.** One more hop for these clients, whose speed wasn't measured. A consumer that never commits reads again from its starting point after a rebalance. A node that has been a home opens up to 24 connections a second.
