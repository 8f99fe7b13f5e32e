# Appends wait for an owner that their client can't reach

Status: settled.

The authors knew of both cases, and the guarantees list them.

**A frozen owner.** Its partitions have an heir after a second, but its connections stay open. Kafka's clients wait for the answer until their own timeout, and the protocol
gives no other node a way to interrupt them. So no fix is possible in the servers. A gateway and Cleave's client do ask the other nodes.

**A node that only clients can't reach.** The coordinator hears it, and it looks like an idle node. A probe by the coordinator would test another path than the clients'.
Evicting on a client's word would let one cut-off or hostile client evict every node in turn. Forwarding appends through another node would work, but is a new feature.

**Tests.** Both of `UnreachableOwnerIT`, which use real processes.

**How it was settled.** A real Kafka 4.4 leaves its producer waiting for a frozen leader too, and leaves an unreachable broker its partitions, as `KafkaFaultsIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#waits-and-addresses), and the tests assert it.
