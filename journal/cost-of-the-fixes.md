# What the fixes for correctness cost

Each file in [the list of bugs](README.md#bugs) says what its own fix costs. This page has the effect of them together on two workloads. Each was run three times,
alternately with b7274e2, on an otherwise idle machine with 32 cores. Nothing was tuned. The fixes were timed at 6767ac4c, which lacks only the last few.

| workload and figure | limit | b7274e2 | with the fixes |
| --- | ---: | --- | --- |
| hot-split, worst one-second p99, ms | 25 | 13.6, 12.1, 12.5 | 11.2, 12.5, **40.2** |
| hot-split, time to split, s | 2 | 0.48, 0.46, 0.48 | 0.43, 0.43, 0.44 |
| hot-split, the cutover's pause, ms | | 5.2, 4.7, 6.2 | 8.8, 14.0, 7.2 |
| hot-split, servers' cores | | 6.2, 6.3, 7.1 | 6.7, 6.7, 6.2 |
| quick-failover, worst wait, ms | 600 | 471, 406, 399 | 444, 393, 391 |
| quick-failover, the cutover's pause, ms | | 4.3, 5.3, 4.3 | 8.6, 10.7, 5.0 |
| quick-failover, servers' cores | | 7.4, 6.9, 6.9 | 7.5, 7.4, 7.4 |

A cutover's pause has grown by about 4 ms, and the servers use about 6% more CPU in the median run. A failover takes no longer.

The new code missed hot-split's limit on the worst second in one run of three. It did so too when the first fixes were timed at 46ab02f, with 10.9, 11.2 and **36.6** ms
against 18.7, 11.6 and 9.3 ms. That makes two misses in six runs, against none for b7274e2 on that figure, so the fixes may have made a bad second likelier. The cause wasn't found.
Six more alternated runs of hot-split at 9922aea2 didn't repeat the miss. Their worst seconds were 11.3, 13.6, 14.7, 12.1, 10.2 and 12.7 ms, against 11.0, 10.2, 11.0, 9.3, 10.4 and 10.2 ms for b7274e2.
The cutover paused for 6.6 to 10.1 ms, against 3.2 to 5.4 ms.

Both workloads use Cleave's own client, so they don't show what stock producers' digests, the ordering of stock requests or the gateway's confirmations cost. Those weren't timed.
[On BookKeeper](bugs/kb38-read-back-on-bookkeeper.md), `node-loss.yaml` met its limits three times of three.

## After the last fix

Both workloads were run three times more at 4496afb5, alternately with b7274e2.

| workload and figure | limit | b7274e2 | with the fixes |
| --- | ---: | --- | --- |
| hot-split, worst one-second p99, ms | 25 | 11.2, 11.1, 10.0 | 11.4, 9.9, 11.3 |
| hot-split, time to split, s | 2 | 0.43, 0.43, 0.44 | 0.48, 0.42, 0.48 |
| hot-split, the cutover's pause, ms | | 8.4, 5.1, 4.0 | 8.7, 7.4, 4.1 |
| hot-split, servers' cores | | 6.2, 6.2, 6.2 | 6.3, 5.9, 6.1 |
| quick-failover, worst wait, ms | 600 | **4,063**, 594, **700** | **758**, 569, 510 |

During quick-failover the machine's host was busy, and its CPUs waited for 113 to 1,800 s a run in all, against 2 to 10 s during hot-split. Both commits missed the limit, so those runs say little about the fixes.

## After the redesigns of late requests, restarts and chains

hot-split was run four times at e330a189, alternately with 5ad369d, on an otherwise idle machine of 32 cores. The new build founds its cluster at format level 2. No difference is larger than the old build's own range.

| figure | 5ad369d | e330a189 |
| --- | --- | --- |
| worst one-second p99, ms | 15.1, 10.8, 10.4, 10.6 | 10.9, 10.6, 9.9, 11.1 |
| median, ms | 4.6, 4.3, 4.3, 4.4 | 4.6, 4.4, 4.3, 4.5 |
| the cutover's pause, ms | 7.5, 9.3, 8.7, 11.6 | 8.9, 7.5, 8.1, 5.8 |
| servers' cores | 6.2, 6.1, 6.1, 6.4 | 6.4, 6.2, 6.1, 6.2 |

quick-failover was run three times at 233a9b62 in the same way, on a busier host. Its worst waits were 457, 469 and 410 ms, against 447, 533 and 426 ms for 5ad369d, with no false eviction.

slow-gossip was run three times at 9d392df4, because [the audit](audit.md) had seen it miss two limits on a crowded machine. Its worst waits were 85, **7,176** and 85 ms, against 76, 94 and 105 ms for 5ad369d and a limit of 300.
The bad run kept every promise, but had only three ring versions in use at once instead of four. Its load generator was itself 3.9 s late, and its p99 was 328 ms before any split, so the machine may have stalled. **That is two misses
in four runs of the new code, and the cause is unknown.**

All three use Cleave's own client, so they don't show what the record of changes or a gateway's wait for quiet partitions' ends cost stock clients. Those weren't timed.

## Beside version 0.1.0

An early build of 0.2.0, called "this release" below, met every limit of hot-split, but **was slower than 0.1.0**: its median latency is about 1 ms higher, and its servers take about 30% more CPU.
The two were timed alternately, twice each, in runs cut to 13 s.

| | limit | this release | 0.1.0 |
| --- | ---: | --- | --- |
| worst second's p99, ms | 25 | 13.4, 9.7 | 8.6, 7.2 |
| median latency, ms | | 5.6, 5.2 | 3.6, 3.4 |
| duration of the split, s | 2 | 0.49, 0.37 | 0.49, 0.49 |
| server cores | | 7.0, 6.3 | 5.3, 4.9 |
| client cores, after the split | | 1.9, 1.6 | 2.5, 2.4 |

In those runs the I/O threads [polled their sockets](lone-appends.md), which they now do only when they have many. In three alternated pairs of runs of 9 s, that change
took the median from 5.3 to 5.4 ms down to 4.2 to 4.8, and the clients from 1.8 cores up to 2.1 to 2.3. The worst seconds after it were 9.9, 12.7 and 10.9 ms. About half of the servers' extra CPU
is the JIT compiler's, which was still busy in these short runs. On a busy host, an earlier build once had a worst second of **26.9 ms**.
