# Topic partitions and ids

## The problem

A split moves whole topics, so one hot topic could use only one node, and only one member of a group could read it. Current Kafka
clients also name topics by id, which Cleave lacked. Without ids, a group resumed a re-created topic at the old topic's offsets.

No process knows every topic, and the store is deliberately not told of them. So a change to a topic of eight partitions touches up to
eight logs, with nothing that could commit them together.

## Where the count lives

| option | verdict |
| --- | --- |
| In the table | Two million topics would go through the store and gossip, and creating one would need a coordinator. |
| Nowhere: an append creates its partition, and Metadata probes for the last | A late append would bring a deleted partition back, and Metadata would need several owners for each topic. |
| In partition 0, whose owner creates and deletes the others | Chosen. A topic of one partition is still one item on the ring. |

Only the last was built. Partition *p* lies at the name's hash plus *p* times 2^64/φ. Those steps spread any number of partitions almost evenly,
where hashing each would sometimes put several in one range, and an id alone is enough to find them all. The price is that making up a
name which blocks one of another topic's partitions takes about 2^53 tries instead of [2^64](name-hash.md). It can only keep that partition from being created.

## A change is recorded first, and never taken back

Partition 0 holds a count, a target and whether it is being deleted (`Partitioning`). A request changes those in one write to the
log. `PartitionDriver` then has the other partitions created or deleted, and last publishes the count or removes partition 0. It stores no
progress, so after a split or a failover the new owner simply starts again. Undoing a half-made change would need the same work in
reverse, and could be interrupted too. So the node that takes the request asks every owner beforehand whether it has room.

The hard case is a delayed order to create partition 5, which arrives after the topic has been deleted. Its owner can't know that, since
tombstones don't last. The order therefore needs a token from that owner, a deletion revokes the token, and the driver proves by a log write, after
it has the token, that no deletion has begun. No clock is involved.

## Offsets belong to one life of a topic

A deletion can't visit the groups, since nothing says which groups read a topic. So each committed offset is stored with the random half of
the topic's id, and an offset of another life is left out of every answer. A commit and a fetch of offsets therefore first ask the topics'
owners. That adds a round trip and a log write to each, and makes them wait while such an owner fails over. A cache would avoid
that, but a commit that was given a stale life would be acknowledged and then ignored.

## Replica counts

Metadata used to name only the owner, so tools reported a replication factor of 1. Copies belong to ledgers, and one partition's records lie in
many ledgers with different nodes, so no list of three ids is right. Metadata now names the owner and the next two live nodes. That makes the count
true, which is what tools check, and [the protocol's document](../docs/reference/kafka-protocol.md#replicas) says that the ids are stand-ins.

## What a review found

- **An answer that took over 300 ms was thrown away.** The asking node tried again under a new id, in case the owner had failed. So an owner with
  a slow disk or a long queue could never answer Metadata, or let a commit through. The question is now repeated under the same id, and ends early
  only when the table says that the owner was evicted.
- **A creation waited 10 s for a dead owner, and then failed,** although the heir was serving within a second. With eight partitions on four nodes,
  any kill did that. Orders now go on to the heir. If the heir says that the topic exists, the client is told that the outcome is unknown.
- **A paused gateway could still bring a deleted topic back.** [The first mend](audit.md#a-paused-gateway-brought-deleted-topics-back) went by the clock.
  Now an append through a gateway never creates a topic. But a stock producer's first request is for metadata, and that does create one, empty. So for
  2 s after a pause, a gateway or a node creates nothing. That part still goes by the clock. The alternative was to create a topic only when
  one connection asks twice, which would slow every first write, and was not built.
- **After the controller had failed over, a gateway refused the next deletion,** however much later it came. Its spare connection dated from before the heir had
  taken over. Kafka's Java client retries by itself, so only the test with librdkafka showed it. The gateway now probes each spare with an empty deletion.
- **An accepted loss could block a name for good.** Without partition 0 nothing deletes the others, and they kept a new topic from getting its own.
  They are now replaced, and growth fills in any partition that is missing.
- **A request of 1 KB could have a response of over 1 MB.** A hundred connections that asked about 30 topics of 1,024 partitions, and read nothing, held 1,162 MB of a
  node's memory after 15 s. Such a response now waits for the node's budget, as a fetch does, and the same trial held 116 MB. A gateway learns the size too late to wait,
  so it closes the connection when its budget is spent. Its peak fell from 170 to 134 MB. Each of these is one run.
- **A tenant could exceed its quota on topics 1,024 times over.** The owner of partition 0 now asks for a permit for every partition.

## How it is tested

| test | what it does |
| --- | --- |
| `PartitionSimulationTest` | In 600 simulated runs, three topics are created, grown and deleted through splits, faults and a full restart. Three in ten of the driver's messages also arrive up to 5 s late. After each change, every partition must take or refuse an append as it should. |
| `PartitionsIT` | Kafka's Java clients, directly and through a gateway: absurd counts, ids, offsets, late appends, and two groups through a split and a kill. |
| `PartitionsWithKcatIT` | The same drill with kcat, and with confluent-kafka to create, grow and delete. |
| `LateCreationIT` | Requests that would create a topic wait in a paused gateway, and in a paused node. |
| `PartitionedTopics`, in [the audit](audit.md) from seed 1000 up | Four stock clients take topics through whole lives under the audit's faults. |

The simulation also passed 6,000 seeds. Each safeguard of the driver was then taken out in turn:

| without | seeds that failed |
| --- | --- |
| revoking a token at a deletion | 10 of the first 193 |
| the log write before an order is sent | 1 of 600 |
| ending a token with its range's epoch | 1 of 600 |
| waiting for every partition before the count is published | 13 of the first 25 |

The two in the middle are caught only narrowly, so run more seeds after changing `PartitionDriver` or `CreationTokens`.

The audit passed each of three runs, on a busy machine:

| seed | seconds of faults | lives of partitioned topics | splits, moves and merges done |
| --- | --- | --- | --- |
| 1001 | 90 | 127 | 97 |
| 2005 | 150 | 107 | 138 |
| 1002 | 150 | 122 | 145 |

## Partitions that crowd onto one node

On the default ring of three nodes and 64 ranges, independent testing found that the busiest node leads 79% of a topic with six partitions on average, and 68% of one with twelve. The step between a topic's partitions is 39.55 ranges,
and the ranges are dealt out in turn, so the two periods resonate.

| option | verdict |
| --- | --- |
| Another step. | It is part of where records lie, so existing topics would lose theirs. |
| Another default number of ranges. | Every number resonates with some number of nodes. |
| Deal the ranges out at random. | The busiest node would still have about 54% and 48%. |
| Deal each node one stretch of neighbours. | Golden steps are even over any stretch. In 100 topics of twelve partitions, every node led three to five. |

What counts is how many *companions* a partition has: how many others of a topic of twelve share its node. That depends only on the ring's owners, so `Crowding` works it out exactly.

| nodes | ranges | dealt in turn | in stretches | at random |
| ---: | ---: | ---: | ---: | ---: |
| 3 | 64 | 6.2 | 3.1 | 3.7 |
| 4 | 64 | 2.4 | 2.1 | 2.8 |
| 5 | 64 | 3.7 | 1.6 | 2.2 |
| 6 | 24 | 1.6 | 1.2 | 1.8 |
| 9 | 96 | 1.9 | 0.6 | 1.2 |
| 400 | 4,096 | 0.00 | 0.00 | 0.03 |

A new ring is dealt in stretches where dealing in turn would be worse than chance. Always dealing stretches was tried first. It gains little on the other rings, and changed who owns what in every test and workload, whose earlier figures would no longer compare.

**Existing rings** are mended by ordinary moves, so no record or stored format changes. Moving towards fixed stretches was rejected by reasoning: every new node, pin or hot range would call for another plan.
`TopicSpreader` instead gives one range at a time to the node where it has the fewest companions, if the load and the counts stay even. On the scripted cluster, with 64 ranges that had been dealt in turn:

| nodes | moves | the busiest node's share of six partitions, before | after | of twelve, after |
| ---: | ---: | ---: | ---: | ---: |
| 3 | 63 | 75% | 47% | 40% |
| 5 | 63 | not noted | 34% | 28% |
| 6 | 39 | 45% | 33% | 26% |

That is a little worse than stretches. With a least gain of 0.25 companions for each move instead of 0.1, five nodes stopped at 38%.
The coordinator doesn't know whether any topic has several partitions, so a cluster without one makes these moves too, once.
