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

The disk is a closed loop. Whatever we changed, it did about 5,200 flushes a second, because busy logs use up any room that the others leave. A sync is three requests to it: the entries, the inode and the flush.

## The first series

Each row is one run of hot-split, cut to 17 s, and adds to the row above it. The cores are those after the split, of which the compilers had 0.85 to 1.3. **The host withheld some CPU from the first three runs**,
so part of their differences is the host's. The switches are in 6fe990d9.

| | median, ms | p99 of all | cores | `bookie-sync` | reads of the disk a second | |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| as before | 3.4 | 9.2 | 7.5 | 1.49 | 1,855 | |
| followers read from memory | 3.3 | 8.3 | 7.4 | 1.75 | 488 | kept |
| a write has a price | 2.9 | 7.6 | 6.6 | 1.72 | 402 | kept |
| quiet logs hold back their third copy | 2.9 | 8.0 | 6.7 | 1.50 | 398 | kept |
| busy logs do so too | 3.0 | 9.4 | 6.2 | 1.38 | 401 | lost on its tail |

**Followers read from memory** (`FreshEntries`). A follower asked a bookie for each entry singly, and the bookie opened a file and read it directly. Now one request brings a tenth of a second's entries. The threads
that carry those reads fell from 0.55 cores to about 0.12. We could have served them from the writer's tail, but that would add a third to what the hot owner sends.

**A write has a price** (`WriteSchedule`). For a given number of writes, the total wait is least if each log writes in proportion to the square root of its rate. The price follows the time that a write takes, so
quiet logs back off when the disks are crowded. The other topics' p99 rose by about half a millisecond.

**The third copy** (`ThirdCopy`). [Our first trial](append-path.md#what-lost) held back only a copy on the writer's own *node*. But placement avoids that very bookie, so with nine nodes it held nothing back, and our explanation of its failure was
wrong. It now goes by machine and zone. A lone writer's entries took 2.5 syncs each in one run of `AppendCostIT`.

All three together took a shortened mixed-traffic from 17.0 to 14.2 cores, and its median from 7.4 to 5.4 ms. The first of those two runs was on a disturbed host.

## The second series

Single runs differ by more than most changes gain. So these switches were changed every 3 s *within* one run, in one order and then in reverse, after the split. Each row has six seconds, and the cores leave out the compilers.
The build had the three changes above, and [the work on the worst second](worst-second.md) as it then stood. [The switches and the trace](patches/append-switches.patch) apply to ebb4ad57.

| hot-split | median, ms | an ordinary second's p99 | cores | writes to the disk a second | |
| --- | ---: | ---: | ---: | ---: | --- |
| **first run, unchanged** | 2.16 | 4.5 | 5.76 | 21,700 | |
| a quiet log waits for a busy log's sync (`SyncSchedule`) | 2.03 | 4.7 | 5.74 | 20,000 | kept |
| no third copy is held back | 2.22 | 4.8 | 5.78 | 25,100 | |
| no `stat` calls | 2.11 | 4.7 | 5.66 | 23,800 | too little for a check of damage |
| a quarter of the checkpoints | 2.17 | 4.7 | 5.76 | 23,600 | nothing |
| no reading back, and no flushes of the index | 2.14 | 4.6 | 5.64 | 23,800 | too little |
| serving appends at the first confirmation | 2.16 | 4.5 | 5.80 | 23,800 | nothing |
| overlapping writes after 0.6 ms | 2.16 | 4.5 | 5.87 | 23,400 | nothing |
| **second run, unchanged** | 2.24 | 4.9 | 5.68 | 21,000 | |
| four prompt requests in the client, for two | 2.08 | 4.5 | 5.77 | 21,500 | |
| 2 ms between a busy log's writes | 2.94 | 6.0 | 4.92 | 15,500 | lost |
| the Kafka port polls every 0.4 ms | 2.77 | 6.0 | 5.42 | 21,000 | lost |
| zeros for 8 writes ahead, for 32 | 2.25 | 4.7 | 5.70 | 21,900 | nothing |
| no zeros | 2.93 | 5.5 | 5.50 | 23,800 | lost |
| each node pinned to two cores | 2.24 | 5.1 | 5.26 | 22,600 | an operator's choice |

Low latency and low CPU do conflict: the two rows that lost by waiting save 0.3 and 0.8 cores, and add 1.1 ms to every second's p99. The worst second is what matters, so we chose latency.
The third copy is the smallest gain that we kept. It takes 0.1 to 0.3 cores from `bookie-sync` and a tenth of the disk's writes, which is within the noise of the total, and adds 0.4 ms to the other topics' p99.

| | cores | |
| --- | ---: | --- |
| **mixed-traffic** at 1.7 times its rate, unchanged | 12.9 | Its seconds came first and last, and the first were the dearest. |
| no third copy is held back | 12.8 | `bookie-sync` had 2.97 for 2.68. |
| `SyncSchedule` | 11.7 | Most of that is probably the order. |
| as with `log.linger=10ms` | 10.8 | Two writers that await their answers on slow disks would wait twice as long, so it stays a setting. |
| a quarter of the checkpoints | 11.8 | |
| **highest-rate-small**, unchanged | 11.2 | The median was 6.2 ms. |
| 3 ms between writes | 10.7 | 6.1 ms, but every lower rate would wait. |
| the client always lingers | 10.3 | 6.5 ms |
| no zeros | 11.6 | 7.0 ms |

## The compilers

Less inlining halves what the optimising compiler takes in a short hot-split, from 0.8 cores to 0.3 or 0.4, in two runs with different limits. The three largest threads then took about 0.25 more, and in mixed-traffic the port alone 0.45 more.
That loss would last, and the gain ends after some minutes. Letting the compiler leave out untaken branches again saved nothing. The options are unchanged.

## Stalls of 17 to 27 ms

We suspected the index, whose compactions delete files on a disk that is mounted with `discard`, and then new files. Deleting five small files delayed no sync, and in the trace a flush or a new file took at most 3.4 ms of hot-split's syncing thread.

The trace showed instead single turns of the hot node's thread, of 16 to 27 ms, some seconds after the split. [The memory that is reserved for the tail](cold-destination.md) was exactly the tail's size, but the pool rounds sizes up.
In a loop, a full tail made 3 to 7 further chunks of 4 MB, and each must be touched afresh. The reservation now covers that (`TailMemoryTest`), and bookies reserve theirs too. A node takes 48 MB more at its start.
The trace didn't show what those turns did, so that they were these chunks is an inference. A profile of page faults afterwards, on a busy machine, found no new chunk on any node's thread. It did find
one node whose heap grew by about 800 MB while its warm-up ran late, and whose appending threads touched that memory themselves. That is another possible cause, and is still open.

## The whole of hot-split

It was then run in full three times, alternately with 5ad369d, on an idle machine. **Every target was missed**, and the ranges of the cores overlap.

| | target | 5ad369d | 4e60c91e |
| --- | ---: | --- | --- |
| worst second's p99, ms | 6 | 12.8, 10.6, 10.4 | 10.3, 10.4, 8.2 |
| median of all topics, ms | 1.5 | 4.9, 4.6, 4.3 | 2.7, 2.5, 2.4 |
| servers' cores | 3 | 6.6, 6.5, 5.8 | 6.2, 5.5, 5.7 |

An ordinary second's p99 was about 5.3 ms, and the split's own second had 8.2 to 10.3. Each run also had one of 7.9 to 10.4 ms two or three seconds later, which [was in part the start of the destination's follower](worst-second.md#the-second-after-the-split).

## What is in the way

| | target | roofline | measured |
| --- | ---: | ---: | ---: |
| the hot topics' median in hot-split, ms | 1.5 | 0.8 | 2.0 to 2.2 |
| its cores | 3 | 1.4 | 6.3 to 6.5 |
| mixed-traffic's cores | 8 | not measured | 14 to 15 |
| small appends for each core-second | 100,000 | not measured | 35,000; 45,000 at the full rate without the compilers |

The measured figures are from the shortened runs above. The roofline is a C server with no topics, checksums, checkpoints, followers or readers.

- **The median.** A sync takes 0.5 ms at 8,000 a second on the one disk, against 0.12 to 0.18 when it is idle. A write takes 0.8 ms, and an append waits for half of one and then for its own, which with the thread's own turn makes 1.5 ms in
  the owner. The other 0.6 is the client and the port. The target needs a disk for each machine, as a real cluster has, or half the syncs.
- **The cores.** Some 30,000 requests a second at 55 µs are 1.8 cores, 8,000 syncs at 210 µs are 1.7, and 3,300 entries at 200 µs are 0.7. That is over the target before a single append is stored. Half to three quarters of the first two is the kernel's,
  and no method of ours has 3%. Only fewer of them would help, and each way to that lengthens the waits, as above. What we haven't tried is one thread for the port and the node together, and one process for each machine.
- **Mixed-traffic** has 7,200 connections that each carry a lone append, and 24 compilers. The port and the compilers take 6 cores between them.
- **The highest rate.** The port alone takes 4.2 of the 5 cores that the target allows.

## What followers added

3585f3f seemed to have made hot-split dearer and the ceiling lower. These alternated on an idle machine. Hot-split was cut to 15 s of warm-up and 18 s, and its cores are those of 8 s after the split.
For the ceilings one owner of 50,000 topics had four cores, and its three copies had three together.

| | dd0c27e | 3585f3f |
| --- | --- | --- |
| hot-split: all cores | 7.28, 7.29, 7.25 | 7.41, 7.34, 7.15 |
| the same over the whole traffic | 6.96, 7.10, 6.94 | 7.57, 7.60, 7.42 |
| the Kafka port | 1.88, 1.88, 1.89 | 1.63, 1.77, 1.69 |
| followers' replay | 0.10, 0.09, 0.10 | 0.27, 0.26, 0.27 |
| its median, ms | 2.7, 3.0, 2.7 | 2.9, 3.0, 3.0 |
| thousand appends a second in full requests | 419, 532, 513 | 301, 315, 327 |
| the same in lone appends | 141, 129, 141 | 123, 133, 157 |

**Both come from followers, and the owner is no slower.** Their replay and their reading take what the lean port saved. At the ceiling they fill the copies' three cores, and the owner's thread is busy for only 72 to 82% of the time.
With `node.follow.above=0`, one run of 3585f3f reached 549,000. A follower spends 27% of its time on checkpoints' shares, 22% on packing, 22% on fetching topics into the cache and 13% on unpacking. None of that has been removed.

The targets of 800,000 and 350,000 are missed. With full requests, the owner's thread spends 25% on packing topics after each turn, 16% on fetching them into the cache, 7% on unpacking, 20% on storing and 9% on sending.
So about a third is the price of [packed topics](packed-topics.md). Lone appends are bound by the port, at 20 µs each, of which [half is the kernel's](lean-produce.md#what-is-in-the-way).

A typical hot append had been 6 ms slower than dd0c27e's on one set of 87 machines, and 11 to 14 ms quicker on another. Here the two differ by 0.2 ms. By `WriteSchedule`'s rule, the fleet's linger adds about 1 ms to both. We found no cause in the code.
