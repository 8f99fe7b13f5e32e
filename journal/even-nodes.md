# Keeping nodes even

## The problem

The rebalancer only filled nodes that had under half their share of the partitions. A failover gave a node's load to three heirs, and there it stayed. The policy saw only partitions.
Each move took three or four commits of its own, and 400 nodes made one a second, so a returning zone would have taken the best part of an hour.

## When to move

| option | why not |
| --- | --- |
| whenever a node is over a threshold | with Zipf's law some node always is, and which one changes with the traffic |
| only after nodes come or go | load that arrives later, or a change of lease holder, would leave it uneven for good |
| split partitions to fit | a split can't be undone cheaply, and the policy is there for that |

These were argued, not built. We use two horizons: seconds just after nodes have come or gone, when unevenness is their doing, and five unbroken minutes otherwise.
[The manual](../docs/concepts/load.md) has the rules. A move must help by the 20 s average and by the latest report.

## In the simulator

`EvenLoadTest` runs the real coordinator among scripted nodes: 96 partitions, 50,000 topics with Zipf's law at 0.9, and 15% of noise on every report. These are 200 seeds of each, a minute after the event.
No run made a move in the six minutes after that.

| event | moves: mean, most | busiest node over the mean: mean, worst |
| --- | --- | --- |
| one of nine nodes fails | 1.1, 5 | 1.13, 1.20 |
| a tenth node joins | 4.0, 7 | 1.12, 1.22 |
| five nodes become ten | 38.6, 41 | 1.09, 1.11 |
| nine nodes restart in turn, the drains included | 152, 193 | 1.10, 1.15 |

## What went wrong

- **Choosing followers was quadratic.** The first count at 1,000 busy nodes was 2,226 million calls in 20 s, against 194 million at 250. None of it was the rebalancer's: `FollowerPlanner` ranked all nodes
  for each busy one, every second. No earlier count had any load. It is now 229 million against 66.
- **A newcomer lowers the mean before it can take anything.** When 20 of 60 nodes came back, the other 40 all looked overloaded, and passed 34 partitions among themselves. Relief now waits for the newcomers.
- **A node that had its share of the load, but not of the partitions, stayed on the list.** Minutes later noise let one more partition fit. It is now tried again only if its load falls.
- **An operator's merge lost its partition.** A node had restarted half a minute earlier, and the rebalancer moved a fresh child of the operator's split, which gave it a new id. Children now stay for five minutes,
  and the quick horizon ends once the nodes have been even for 5 s. Letting an order follow the id through the move was dropped: a late order about the old id wouldn't have been overtaken by one about the new.
- **A rolling restart sent the hottest partition to the coldest JVM.** A drain moves its heaviest partition first, to the lightest node, which is the one that joined a second ago. Such a node now counts as carrying the partition's load already.

## On a crowded machine

The workloads are in `workloads/relief`. No idle machine was to be had, so these say little about time.

| run | result |
| --- | --- |
| three nodes restarted in turn after a three-way split | a third of the appends each, after every restart |
| `growth`, once, while the host withheld about seven cores | 40 moves, and 1.26 times the mean at the end. **It stayed below 1.3 only from 36 s on, against a target of 15.** The lab counts each record as a batch while the nodes count real ones, which may explain that |
| `growth`, once, on an overloaded machine | 39 moves, the last about 15 s after the processes were started. **It ended at 1.33 times the mean, against a target of 1.3** |
| `even-after-failover`, once, likewise | 1.23 times the mean, which the choice of heirs reached without a move |
| `rolling-restart`, cut to four nodes and 4,000 appends a second, on a machine overloaded several times over | every promise kept, and no group rebalanced. **The worst wait was 1.3 s, against a target of 100 ms** |

## The lab's figure was wrong

`growth` missed again with the same 36 s, although its moves were over after 13 s and `cleave top` showed 1.07. We had suspected batches, but it was reads. The busiest topic is tailed, and its 520 records a second went out
in 27 reads. The lab counted 520, which put that node at 1.26 times the mean, and noise took it over 1.3 now and then.

The lab now infers batches and reads from the clients' history, and still takes nothing from the nodes. Independent testing checked that change. **It lowers the figure, so the values above can't be compared with those below.**
A stock producer's records still count as a batch each, since it doesn't tell of its attempts. The rebalancer didn't change.

## On an idle machine

Each ran once on 32 cores, at `8507bddb`. Both kept every promise, and no group rebalanced.

| run | target | result |
| --- | --- | --- |
| `rolling-restart`: nine nodes at 50,000 appends a second | a worst wait of 100 ms | **73 ms**. It took 58 s and 130 moves, and the hot partition moved once |
| `growth` | even in 15 s | **9 s**, with 39 moves, and 1.13 times the mean at the end. The processes took 2 s to start, waited 5 s, and were filled in 2 s |

Nothing had to be changed for the restart. The same workload had a worst wait of 623 ms on the crowded machine, where the load generator itself was up to 134 ms late.

**A new node's first partition is slow.** In `growth`, the first second of moves had a wait of 136 ms. A log of loaded classes shows hundreds being loaded on the serving threads in the second after a first adoption,
for Produce, Fetch, Metadata and groups, which the rehearsal at the start doesn't cover. About half are lambdas, so loading the jars' classes beforehand wouldn't do.
An archive of the classes that an earlier run used (`-XX:ArchiveClassesAtExit`) might. We haven't tried it.

## Ten minutes without a move

`steady` and `reshuffled` each ran once on real processes, side by side on a crowded machine, at `93f42616`. **Neither made a move**, and both kept every promise.
The busiest node had 1.08 to 1.25 times the mean in the first. In the second it had over 1.3 in half of the seconds, and up to 1.8, so a plain threshold would have acted all the time.

## Every target

Each figure is one run on real processes, and every run kept every promise. Those at `97ca0770` have [today's weights](measure-of-load.md#the-weights), and ran on a crowded machine. The others of `workloads/relief` weren't repeated with them.

| workload | target | result | commit |
| --- | --- | --- | --- |
| `hot-by-appends`, `hot-by-bytes`, `hot-by-readers` | no child has over 60% of that | 56.5%, 50.0%, 51.5% | `97ca0770` |
| `even-after-restarts` | at most 1.3 times the mean after a minute | 1.14, and even after 4 s | `97ca0770` |
| `even-after-new-node` | the same | 1.21, and even after 8 s. With the old weights, 1.24 and 25 s | `97ca0770`, `b5434b01` |
| `even-after-failover` | the same | 1.23, by the lab's earlier figure | not recorded |
| `rolling-restart` | a worst wait of 100 ms, and no group rebalances | 73 ms, and none | `8507bddb` |
| `growth` | even in 15 s | 9 s | `8507bddb` |
| `steady`, `reshuffled` | no needless move in ten minutes | no move | `93f42616` |
| [`dense`](dense.md) | a worst second of 100 ms, a worst wait of 1 s, a split in 5 s | **missed: 18.6 s, 37 s and 6.1 s** | `3c3461bc` |
| four times `dense` | it works | **not run.** [One owner limits it](dense.md#what-limits-the-full-size): a fifth of the traffic is three to four times what that can take | |
