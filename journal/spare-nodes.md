# Spare nodes

## The problem

Kestrel runs eight nodes on each machine, and each took 640 appends a second. A log write costs about a millisecond of CPU whatever it holds, every JVM compiles the same code, and every client keeps a connection to every owner.
So 400 owners took 101 to 106 cores for a load that 50 took 52 for. [Making a quiet node cheaper](quiet-nodes.md) had halved the port's part, and left nothing above 6% in the profile of the rest.

We had [turned this way down](whole-machine.md), because spares are cold and a failover is eight times as large. But it is a machine that fails, and that moves the same partitions either way.

## The decision

`Spares` names the nodes that own nothing, on machines that have enough owners. Nothing is stored, and nothing is moved to make a node a spare.

- A cluster has at least 32 owners, the same number on each machine, and one for each eight nodes of a machine. It also has one for each 30,000 appends a second.
- A new ring isn't dealt out to spares, and the rebalancer doesn't fill them.
- `Placement` counts a spare as carrying a load of 20,000. So heirs and pieces go to owners while those are lighter and have memory, and otherwise to spares, by the rules that were there.
- Each owner now has over 20,000 topics, and so a follower. Spares follow those, which leaves the owners, whose code is compiled, to follow the hot one. Relays are owners too, since writers are connected to them.

| option | why not |
| --- | --- |
| Treating spares as retiring nodes, with timers that call them up | It was built at the same time. Such a node can't follow a log, so the owners would all be taken as each other's followers. A failover that lacks memory waits for the timer. |
| A setting for the owners on each machine | The first version had it. The gain was large enough for a default. |
| Going by the policy's switch | `cleave policy off` would then start thousands of moves. |
| Emptying an owner that is no longer needed | It would need a rule against going to and fro. So owners only become more, by one for each failover to a follower, until a rolling restart gathers them again. |

## The runs

| | 400 owners | 50 owners |
| --- | --- | --- |
| `kestrel.yaml`: the servers' cores | 100 | 62 |
| its worst second's p99, ms | 272 | 52 |
| a typical hot append, and another, ms | 13 and 17 | 11 and 9 |

Those are single runs of one build on one calm set of machines. The second also had a linger of 5 ms instead of 20, and higher thresholds for relays, followers and the short timeout. [The full tables](where-the-time-goes.md) have later runs.

On one busy machine, `workloads/extra/quiet-nodes.yaml` took 280 µs for an append without the compilers, and its median was 11.3 ms. With twice the nodes and the load, and one owner in four, it took 190 µs and 4.8 ms. Those are single runs.

## A burst called spares up

Three runs of `kestrel.yaml` made 543 to 1,135 moves, most of them to even the nodes out, and for a while we blamed the hot pieces. But the first ones began 4 s after the ring was dealt, a minute before any traffic, and all went to the second node of a machine.
The lab was writing the topics' history, which for a moment must have been over 1.5 million appends a second. That asked for two owners on each machine. Between 6 and 28 spares got a partition before the burst ended, and each was then an owner with under half its share, to be filled.

Spares now go by the smaller of the present rate and its average over 20 s, which starts from nothing. A full owner doesn't wait for that, since relief gives pieces to spares by their weight.
In the next run there were 90 moves, of which 82 emptied one slow machine and three evened nodes out. The servers took 65 cores, against 68 to 75. The machines were calmer too, so only the moves are this change's own gain.

## What is in the way

**The target of 40 cores is missed.** Of the 62, bookies took 13.5, the port 12.2, the nodes' threads 11.9, compilers 6.3, peers 3.5 and readers' requests 2.7. The other 12 are followers and [350 idle JVMs](idle-node.md).
By `WriteSchedule`'s rule each owner writes every 2.4 ms, which is too often for the third copy to be held back. Letting a write's price follow its time up to 5 ms, for 1.5, would make that 3.5 ms.
We count about 8 cores less for 0.6 ms more of waiting. It wasn't run, since the idle machine can't delay packets, and so it isn't applied. `log.linger=10ms` does about the same.

**A spare is a cold heir.** It has compiled the replay but never the port, and no client is connected to it. At full size that was the last 1 to 3 s of the waits after a machine or a zone was lost. A rehearsal of the port's path would mend only the first of those.
