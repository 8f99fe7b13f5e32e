# One node on a whole machine

## The problem

One node on each machine takes 52 cores for the load that eight take 120 for. But a node's threads stopped growing at 16 cores, and its connections, buffers and caches never grew.

## The decision

`Allowance` reads the cores, the heap, the direct memory and the limit on open files that the process has been given, and `Limits` and `LogResources` follow from it. The shipped 4 GB of heap and 2 GB of direct memory are one share, so nothing changes
for those who keep them, but for more threads on over 8 cores. **No larger node has been timed.**

| option | why not |
| --- | --- |
| A heap that is a percentage of the machine | It would shrink the heap of every small container, and with it the limit on topics. Several nodes on a machine would each count on the same memory. |
| More connections with the usual memory | Each may keep 96 KB of requests and answers outside any budget, so 32,768 could use up the direct memory. |
| A larger tail of the log | It is touched at the start, and one log doesn't write faster for it. |
| One node of each machine owns its load, and the others stand by | It would gain what one node on each machine gains. But the others would have compiled nothing and have no connections when they became heirs, and a failover would be eight times as large. An operator can run one node instead. It was [built later](spare-nodes.md). |

## Slow syncs

With 100 ms for every sync, an owner of 18 MB a second fell behind for good. Giving a Netty channel an allocator of its own also sets its reads for each turn to one. So a bookie read at most 1 MiB from a writer between two syncs.
It now reads up to 16 times. These are `workloads/extra/slow-syncs-everywhere.yaml`, alternated on an idle machine, beside the workload below.

| | 4c4c624 | after |
| --- | --- | --- |
| the longest wait, s | 7.3, 7.2, 7.7 | 3.4, 1.9, 2.3 |
| the median, ms | 1,761, 1,589, 1,876 | 383, 246, 395 |

The waits now fall while the syncs are still slow, to about 0.45 s. We take the first seconds for the sockets' buffers growing, and haven't looked.

## Records of a megabyte among tiny ones

**The target is missed.** It was the disk's rate, and 25 ms for the tiny ones. `BulkAppends` lets a request of a megabyte in only when the one before is durable, so reading, checking, sending and syncing never overlap.
[A window of 10 ms of the log's rate](patches/bulk-window-by-rate.patch) lets them. In three pairs of runs that began cold at 280 MB a second, the log took 181, 290 and 195 MB a second with it, and 276 and 212 without, where one run's figure was cut off.
All but one ended many seconds behind, and the one disk took 580 to 900 MB a second for the three copies. So no gain was shown, and the patch isn't applied. `workloads/extra/large-among-tiny.yaml` now ramps up, so that a cold start doesn't decide the run.

Three more pairs alternated on an idle machine, cut to 16 s with a ramp of 10. They showed no gain either, and the patch stays out.

| at up to 280 MB a second | 3585f3f | with the patch |
| --- | --- | --- |
| the median of all appends, ms | 9.8, 8.4, 7.5 | 10.2, 12.2, 8.8 |
| the worst second's p99, ms | 184, 175, 2,753 | 4,456, 1,278, 65 |

So the log does take 280 MB a second, at which the one disk writes about 850. It took 2 GB a second from one writer for a second. Half of the runs stalled in their last seconds, after about 8 GB, and we haven't found out whether that is the disk.
Below 150 MB a second most seconds' p99 was 10 to 25 ms. The lab doesn't time the tiny appends apart, and a client sends them on the same connection as the large ones.
