# Appends wait for an owner that their client can't reach

Status: partly fixed.

The authors knew of both cases, and the guarantees list them.

**A frozen owner.** Its partitions have an heir after a second, but its connections stay open. Kafka's clients wait for the answer until their own timeout, and the protocol
gives no other node a way to interrupt them. A gateway and Cleave's client do ask the other nodes. If only the process is frozen, [its sentinel](../frozen-processes.md) now resets those connections.

**A node that only clients can't reach.** The coordinator hears it, and it looks like an idle node. A probe by the coordinator would test another path than the clients'.
Evicting on a client's word would let one cut-off or hostile client evict every node in turn. Forwarding appends through another node would work, but is a new feature.

**Tests.** Both of `UnreachableOwnerIT`, which use real processes.

**On Kafka.** A real Kafka 4.4 leaves its producer waiting for a frozen leader too, and leaves an unreachable broker its partitions, as `KafkaFaultsIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#waits-and-addresses), and the tests assert it.

**Home nodes were considered** for the second case, since they forward. But a node must know that a client can't reach the owner, and such a client sends other nodes only the Metadata requests that a healthy one sends.
Routing every client would cost each a hop, and a client whose home is the unreachable node would then lose all its partitions instead of some. A home also reaches owners at their advertised addresses, so it can't mend a wrong one.

Known issue: A direct client waits for its own timeout at an owner whose whole machine or container is frozen or cut off. A node that only clients can't reach keeps its partitions, and the clients of which it is the home, while the status is healthy. Use a gateway for the first, and drain the node for the second.
