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
| `kestrel.yaml`: the servers' cores | 106, 101 | 57 |
| its worst second's p99, ms | 158, 231 | 52 |
| a typical append, ms | 27, 25 | 11 |

**Those columns are of different machines, and the second's were calm.** Its one run also had a linger of 5 ms instead of 20, and hot pieces that needed no relay, so only the cores can be put down to the spares.
Of the 57, the port took 11.4, bookies 11.3, the nodes' threads 11.2, compilers 5.8, peers 3.3, readers' requests 2.5, and followers and 350 idle JVMs the rest.

On one busy machine, `workloads/extra/quiet-nodes.yaml` took 280 µs for an append without the compilers, and its median was 11.3 ms. With twice the nodes and the load, and one owner in four, it took 190 µs and 4.8 ms. Those are single runs.
