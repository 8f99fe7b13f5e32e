# What an idle node costs

## The problem

In a cluster of 1,000 nodes with no traffic, a machine with 40 of them used 1.5 cores, or about 0.04 for each. The goal was 0.01, with no safeguard weakened.

## How it was measured

Four real nodes with the lab's small size joined a real coordinator, beside 996 of `core`'s nodes with logs in memory, which all ran in one further process. The table had 1,000 live members and 16,384 partitions. After four
minutes, each thread's CPU time and voluntary switches were read from `/proc` for a minute. Both versions ran once, at the same time, on a machine that was busy with other work, so the counts mean more than the times. The stand-ins
don't probe the real nodes' ports, so a real cluster costs each node one more accepted connection a second.

| thread | 5ad369d: ms of CPU, wake-ups a second | after | the change |
| --- | ---: | ---: | --- |
| `peers` | 6.5, 50 | 2.9, 11 | The list of nodes to probe is kept. Most of the gain came from the new order of late requests, which has no timer of 25 ms. |
| `folder-guard` | 4.0, 20 | 2.3, 20 | A folder that the process doesn't have cost two exceptions at each look. It still looks every 50 ms. |
| `log-write` | 3.3, 11 | 0.8, 3 | An idle writer sleeps for a second. An append, a check or a new table wakes it. |
| `log-disk-monitor` | 1.3, 4 | 0.3, 1 | A disk with room that takes no entries is measured once a second, and listed every three. |
| `table-feed` | 1.2, 11 | 0.2, 2 | It sleeps until its next reminder, and keeps its list of neighbours. |
| `log-chains` | 0.7, 10 | 0.0, 0 | A new table or a doubt wakes it. |
| `log-repair` | 0.5, 2 | 0.3, 2 | It plans again only when the table or a chain has changed, or a node is absent. |
| `node` and `log-note` | 0.7, 3 | 3.3, 31 | These grew with other work of the same days. |
| the JVM's compiler | 1.3 | 1.6 | It was still compiling. |
| all | 22.9, 143 | 15.4, 105 | |

**The goal was missed.** A wake-up costs 70 to 100 µs on this virtual machine, whatever it is for, so 0.01 cores allow about a hundred a second and no work. The guard's and the pause detector's thirty are safeguards, and were left.

Since then `log-note` leaves its question with the node, which answers once it has acknowledged something or after 0.8 s. In a cluster of 14 idle nodes that thread then woke twice a second, where it had asked ten times.
That should save about 2.5 ms of the 15.4, which still misses the goal. The measurement among 1,000 wasn't repeated.

## Wrong guesses

- That the time went into walking 1,000 members. Little did. Most went into waking up with cold caches.
- That returning early from the writer's tick would do. It only halved that thread's time, to 1.9 ms, because Netty's timer costs the rest.
