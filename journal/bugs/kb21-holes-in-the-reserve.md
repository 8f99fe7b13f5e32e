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

`TopicLimitTest.aFailoverFindsRoomAfter…` failed before and passes now, and `EarlyNodeExamplesTest` has the index itself. The simulations of families, carriers, kept topics and losses also passed once with every node folding at 30 bytes.

**Other growth can still reach the reserve. This is open.** That is each topic's second to fourth producer, [tenants' allowances](tenant-fills-topic-memory.md) and groups' offsets. None can be moved to the log, since each request needs it.
Refusing them at the limit [was tried](tenant-fills-topic-memory.md), and refused every restarted writer after a failover. Counting them from the start fails as it did for indexes. `TopicLimitTest.andAfterEachHasHadFourProducers` is expected to fail.
A node's last topic also passes its limit, so a full node's single partition just fails to fit into another full node's reserve.

Known issue: when nodes are near their limit of topics, a failover can wait for memory, because topics' further producers and groups' offsets can grow into the reserve. No record is lost. Add nodes or memory before `cleave status` shows nodes near their limit.
