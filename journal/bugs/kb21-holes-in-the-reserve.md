# The memory reserve for failovers has holes

Status: partly fixed.

The authors knew of three holes by reasoning.

**A fetch could hold far more than it had reserved. This is fixed.** It reads up to 512 topics at once, planned by the sizes seen so far, and kept every result until the last had come.
If small batches were followed by large ones, that could be 512 MB. A result for which the response has no room is now let go as it arrives. It costs nothing, since such results were never sent.
`RecordReaderTest.aWaveThatMeetsLargeBatches…` failed before the fix and passes with it.

**A new lease holder guesses sizes. A low guess no longer kills the heir.** Only heartbeats carry sizes, and it took the partitions of nodes that died before its term to be average. Two things have changed.

- Topics are spread evenly over the hashes, so it guesses from the width of a partition's range, once it has measured 1,000 topics. Unequal ranges are the usual reason for unequal sizes.
- An heir is given several partitions of unknown size at once only if they would fit at four times the guess. Otherwise it gets one, and the next when it has reported that one's size.
  If it is over its limit by then, even one must fit at one and a half times the guess.

So a failover with memory to spare is as fast as before. The cost falls on nearly full clusters that lose their lease holder too: the failover takes several rounds, and
its last partition can wait for memory although it would just have fitted.
`TopicMemoryTest.norDoTheyIfTheLeaseHolderIsNew` failed before and passes now. These cases were played with the real coordinator among scripted nodes, and not with real processes.

A guess can still be too low, as when one range has unusually heavy topics, or when no node has reported any size yet. `TopicMemoryTest.norIfTheyAreSixTimesAsLarge…` shows such a guess at level 1, and is expected to fail.
Passing on one partition at a time always would slow every recovery from the loss of the lease holder's machine, and would still not bound that one partition.

**From format level 2 on, the table notes such sizes** (`SizeNotes`). Every 5 s the lease holder looks for partitions that take over a 64th of their owner's memory, and over one and a half times what the
sparsest quarter of the ring suggests. It renews a note when the size has changed by half, so an even or steady cluster writes none. Noting every size would have sent every node a commit for routine growth.
`TopicMemoryTest.fromLevelTwoOn…` plays the case above, which still fails at level 1. A guess can still be low by a third, or by what has grown in the last 5 s. The margin for several guesses covers
that, but a single partition gets none at a node under its limit, since it would otherwise wait although it fits.

**An heir gives up what doesn't fit** (`ReplayLimit`). After each entry, a replay that has outgrown its node's memory drops its largest partition, and from then on only adds up that one's size. The limit is a quarter above
the one that the lease holder plans with, so a slightly low guess costs nothing. The heir reports the size and serves the rest. Once another node has room, the heir is evicted, since nothing else takes a partition from a live owner
that might yet adopt it (`OverfullHeirs`). A node's own earlier log has no limit, or a node that had grown beyond it could never restart. Nor has a dead destination's unfinished copy: counting it too could leave the log that matters without room for good.
`TopicLimitTest.anHeirThatWasGivenTooMuch…` plays this in the simulator. It wasn't run with real processes.

**Indexes grew into the reserve. From format level 6 on they don't.** The growth was counted, so no heir was overfilled, but a failover could then find no room and wait.

| option | verdict |
| --- | --- |
| Refuse appends to existing topics. | It stops a healthy node for fear of a fault. |
| Count every topic from the start with the 1 KiB that a long index may take. | Tried and undone. A node took 36 topics instead of 130 to 180, and a half-full cluster would be beyond its reserve when upgraded. |
| Write a grown edge to the log, and read it back for the next append. | That append would wait for a read. |
| **Write nodes before they are full** (`EarlyNodes`). | Chosen. Within 3% of its limit, a node folds the shortest end of an edge that brings it back to the 128 bytes with which every topic is counted. |

The edge then works as a binomial counter, so a dozen pointers go far. In a unit test with short pointers, one topic stayed within those bytes for all of 6 million batches. Real pointers are about half as long again, which by that arithmetic gives about a million.
After that the edge grows as before, since the tree may have only 14 levels.

The cost is a deeper tree for what is written meanwhile. These are counts from that test:

| batches | more bytes in the log for each | fetches to read all, before and now | reads of records and nodes, before and now |
| --- | --- | --- | --- |
| 20,000 | 1.8 | 10 and 32 | 21,390 and 23,017 |
| 6 million | 6.4 | 2,930 and 3,024 | 6.4 and 10.0 million |

`FailoverReserveTest.aFailoverFindsRoomAfter…` failed before and passes now, and `EarlyNodeExamplesTest` has the index itself. The simulations of families, carriers, kept topics and losses also passed once with every node folding at 30 bytes.

**Topics' further producers and groups' offsets grew into the reserve. Now they stop** (`GrowthRoom`). They could take a node to two and a half times its limit, and a node's last topic passed the limit too.

| option | verdict |
| --- | --- |
| Refuse them at the limit. | [Tried before](tenant-fills-topic-memory.md). It refused every restarted writer after a failover. |
| Count four producers for each topic from the start. | It fails as it did for indexes. |
| Refuse new topics sooner, and let growth use the rest. | Not built. A cluster near its limit would be refused topics after an upgrade, and moves fill a node to the limit anyway. |
| Let an heir that has only grown take all of another such node, up to five eighths of its heap. | Built and undone. With a heap of 256 MB, an heir at 2.42 limits served appends, but independent testing ended it with one list of all topics. One at 1.97 survived that. A wait is better than that. |
| **Allow 7/32 of the limit for growth, which leaves room for one node among two heirs.** | Chosen. |

Two nodes at 1.25 limits have 1.5 left, so a third always fits if none of its partitions takes over a quarter of a limit.
An heir's room for growth begins above what it holds, so its writers can restart. A restart renews only tenants' assured parts, as below. A tenant must leave a third of what it has taken, or one neighbour could use the room up.

With real processes and heaps of 256 MB, three full nodes had 77,091 topics each, and every topic was offered four producers. They grew to 1.92 limits at dd0c27e, and to 1.22 with the fix. With eight partitions each, two heirs then took all of a killed node, and held 1.83 limits.

**Cost.** In that run only 36% of the topics got a second producer, and none a third. A restarted writer counts as a new one, so on a full node it can wait for a day, or until an operator adds memory.
A node that has grown beyond its limit in one or two large partitions still finds no heir, as `FailoverReserveTest.norIfAGrownNode…` shows, which is expected to fail.

`FailoverReserveTest` and `ProducerMemoryTest.soDoTheFirstFew…` have the cases.

**The first version let one tenant stop another,** as independent testing found. A neighbour's commits that are never refused used the room up, and every other tenant's new producers and offsets were refused.
Each tenant, and the topics of none, now get an equal part of a quarter of the room whatever the others hold. That can come out of the reserve. `ProducerMemoryTest.andSoDoANeighboursCommits…` failed before.

**What is never refused can still reach the reserve. This is open.** A 32nd of the limit is left for it. Beyond that, a failover may find no room.

| growth | why it isn't refused |
| --- | --- |
| A commit of known and new partitions together, or of longer metadata | A consumer commits all its partitions at once, so a refusal would stop those that it has. An answer for each partition wasn't built, and by Java's interface a partly refused commit fails too. |
| Members and their assignments | A consumer that restarts could no longer join. |
| A group's starting points | It could skip records without them. |
| A topic's first stock producer, which adds 104 bytes, and its archive | The topic has been admitted, and couldn't be written or kept. |

Groups' own limits still bound the first three. `FailoverReserveTest.butNotAfterCommits…` is expected to fail.
