# How many topics a node may hold

## The problem

A node keeps the metadata of all its topics on the heap, and nothing limited their number. An independent review created 3.4
million empty topics on four nodes with heaps of 512 MiB. Status called the cluster healthy. Then it killed one node, and the
other three ran out of memory one after another. When we repeated that, the last one died 27 s after the kill.

There were three causes:

1. Nothing kept memory free for a failover.
2. Each of the three heirs rebuilt *all* the dead node's topics before it cut out its own third.
3. The coordinator chose heirs by load alone, so it gave a dead heir's partitions to the next one, which then died too.

## What to count

| option | verdict |
| --- | --- |
| a number of topics, as a setting | A topic takes from about 270 bytes to over a megabyte, depending on its name, history and producers. No number is right, and nobody would set it. |
| the JVM's own figure for the heap in use | It includes garbage, so it would refuse topics at random. It also can't say what one partition needs, which the coordinator must know. |
| **an estimate in bytes for each topic, summed by page** | Chosen. It costs a few additions for each append, and the sum for a range comes without visiting its topics. |

An empty topic is counted as if it had one producer and a short index. Otherwise a node could be filled with empty topics,
and then double in size when they were first written to. We checked the estimate against a class histogram, on a node with ZGC
and 236,299 topics with names of 24 characters:

| topics | estimated | the whole live heap |
| --- | --- | --- |
| empty | 134 MB | 81 MB |
| after 15 batches each from one producer | 134 MB | 144 MB |

The last column includes about 17 MB that isn't topics.

## Where to draw the line

Half of the heap may hold topics, and a node refuses new ones when they fill half of that.

We considered a limit that follows the cluster. A dead node has three heirs, so each should need room for only a third, and
nodes could be half as full again. But one hot partition can hold nearly all of a node's topics, and it can't be divided while
its owner is dead. Such a limit would also have to come from the coordinator, and would change whenever another node did. With a
reserve as large as its own limit, a node decides alone, and can inherit any one node of its size however the topics lie. The
price is memory: the shipped heap of 4 GiB allows about 1.9 million topics, where about 6 million would fit without a failover.

New producers make existing topics grow, so they are held back too, but only at five eighths of the heap. At the lower limit that
would have stopped writers that had merely restarted.

## An heir keeps only its share

Heirs start to read a log while its writer is only suspected, before the table has given them anything. So the warning now lists
the ranges that each heir would get, and a replay drops every other topic as it reads. The coordinator used to deal the partitions
out afresh after the eviction, by loads that had changed in between. Now it keeps to the plan that it warned of, unless an heir
has become unfit or full. An heir that gets something else reads the log again, which costs time and nothing more.

A replay that fell behind a checkpoint used to be replaced by a new one while the old one was still referenced. It is now cleared
in place, so a share is never held twice.

## What the coordinator does

Heartbeats carry each node's capacity and each partition's size.

| decision | may fill a node up to | if no node has room |
| --- | --- | --- |
| a split, move or merge | the limit | it is refused |
| a drain, or filling a new node | the limit | it waits, and status says why a drain does |
| the hand-over of a node that is being stopped | the reserve | the node fails over when its patience ends |
| a failover | the limit if possible, with more heirs if need be; then the reserve | the partition waits for its own node or a new one |

Leaving a partition without an owner is a hard choice, but the alternative is what killed the cluster. A restarted node always
gets back what nobody else can hold, since at worst it harms only itself.

## The result

With the same scripts, the nodes stopped accepting topics at 945,196, and status said why. After the kill the heirs kept 59,163,
59,237 and 117,899 topics, and all partitions were served again within 0.6 s. With 15 batches in every topic it took 2.6 s, on
a busy machine. No node died in either run.

The lab's smallest heap, 768 MiB, must hold the hot node of the 1,000-node workload, which has 210,000 topics. A run with six
nodes and such a hot node used 59% of that node's limit. We haven't run the 400-node or 1,000-node workloads for this change.

## What is left open

- A topic's index grows with the logarithm of its history, to about a kilobyte. That is counted as it happens, but never refused.
  A nearly full node [now keeps it from growing](bugs/kb21-holes-in-the-reserve.md).
- A new lease holder knows no sizes of a node that died before its term began. It guesses them from their ranges, and
  [leaves a margin](bugs/kb21-holes-in-the-reserve.md). The reserve covers any error in that for one lost node, but not for several.
- The reserve is sized for nodes with equal heaps. A node much larger than the rest can hold a partition that no other can inherit,
  and nothing warns of that in advance.
- A deleted topic gives back about half of its memory at once, and the rest at the next checkpoint.
