# What an append costs the servers

## The problem

[The new append path](append-path.md) shortened hot-split's median from 4.3 to 2.7 ms, and left the servers at 6.4 cores. The targets were 1.5 ms on 3 cores with a worst second of 6 ms, mixed-traffic
on 8 cores, and 100,000 small appends for each core-second.

We also feared that a hot owner's highest rate had fallen, now that its own thread sends the entries. It had not. With the traffic rising to 600,000 appends a second and no split, one owner
kept up with its 540,000 at 5ad369d and at b4ec7dc7 alike, in one run of each. The medians of the last second were 17 and 18 ms.

## Where the cores went

These are single shortened runs of b4ec7dc7 on an idle 32-core virtual machine with one disk, from `workloads/extra/measure --cost-between`.

| cores | hot-split, after the split | mixed-traffic, with its first burst | highest-rate-small |
| --- | ---: | ---: | ---: |
| the Kafka port | 1.82 | 4.76 | 4.01 |
| `bookie-sync` | 1.75 | 3.08 | 1.90 |
| `node` | 1.21 | 3.54 | 2.46 |
| compilers | 0.70 | 1.84 | 1.64 |
| reading entries for the logs' followers | 0.56 | 0.38 | 0.88 |
| the followers' replay | 0.14 | 0.12 | 0.50 |
| the collector | 0.23 | 0.50 | 0.49 |
| live readers and replays | 0.23 | 0.67 | 0.61 |
| reading finished files back | 0.14 | 0.22 | 0.23 |
| heartbeats, the store, the index and all else | 0.41 | 0.88 | 0.69 |
| **all** | **7.19** | **15.99** | **13.41** |

A profile of hot-split with kernel stacks, on a busy machine, divides the three largest.

| thread | in the kernel | its largest parts |
| --- | ---: | --- |
| `bookie-sync` | 74% | writing the entries 23%, the inode 14%, the flush 9%, zeros 3%, answering 14%, receiving and sleeping 15%. The index is 2%. |
| the Kafka port | 50% | sleeping and waking 28%, writing sockets about 25%, reading them 10%, parsing and checking 18% |
| `node` | 35% | storing appends 21%, sending entries 18%, sleeping 15%, reading confirmations 10%, answering 9%, checkpoints 6% |

So the work that follows *appends* is about 0.6 cores. The rest follows requests, entries and syncs, each of which wakes a thread whose caches are cold.
