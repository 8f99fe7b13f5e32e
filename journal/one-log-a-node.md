# One log a node

## The problem

Kestrel has about 10 partitions and 750 appends a second on each node. A log for each partition is the usual design,
and has real attractions: a hot partition's bytes don't stand in its neighbours' way, and an heir replays only what it
inherits. But a log write costs about the same whatever its size, and 75 appends a second leave nothing to batch.

## What we built

The rival gave each partition its own chain of ledgers, its own checkpoints and its own copy of the
[batching rule](batching.md). A request was answered once every log that it had touched was durable. The logs shared the
node's connections and the bookies' journals, so one fsync could still serve several of them. Only the fault-free path
was built: no heir read these logs.

Both were timed in turn on an idle 32-core machine, with all nine nodes on one real ext4 disk and 96 partitions. The
traffic was as in `hot-split.yaml` without the split, with one append of history, 12 s of warm-up and 12 s on the
clock. There were three seeds, listed in order, and every run kept every promise. Counts are for the whole cluster.
Flushes are those that the disk counted, after the kernel had merged fsyncs.

**750 appends/s on each node**, over 50,000 topics:

| | a log for the node | a log for each partition |
| --- | --- | --- |
| server cores | 5.3, 4.7, 4.6 | 7.4, 8.3, 7.3 |
| entries a second | 1,973, 1,963, 1,964 | 5,747, 5,773, 5,727 |
| disk flushes a second | 3,829, 4,471, 4,448 | 7,163, 6,420, 7,198 |
| p50, ms | 4.6, 4.1, 4.1 | 2.7, 3.0, 2.6 |
| p99, ms | 9.6, 8.4, 8.4 | 8.8, 10.6, 8.6 |
| worst one-second p99, ms | 11.8, 9.3, 9.2 | 12.2, 36.6, 9.9 |

**50,000 appends/s on one hot partition**, and 5,555 over the rest:

| | a log for the node | a log for each partition |
| --- | --- | --- |
| server cores | 6.7, 6.0, 6.3 | 8.6, 8.7, 8.6 |
| entries a second | 2,385, 2,401, 2,432 | 5,551, 5,539, 5,573 |
| disk flushes a second | 4,592, 4,927, 5,050 | 5,534, 5,581, 5,738 |
| p50, ms | 4.4, 4.0, 4.0 | 4.6, 4.6, 4.5 |
| p99, ms | 9.2, 8.4, 8.0 | 9.9, 9.3, 9.5 |
| worst one-second p99, ms | 11.7, 11.6, 9.6 | 15.3, 10.2, 24.6 |

## The choice

One log for the node. By the medians, a log for each partition takes 58% more CPU at the low rate and 38% more with a
hot partition, and its p99 is no better.

It does have the better median wait at the low rate, because its logs are nearly always idle and so write at once. But
that is only less batching, and a shared log can buy it too. Writing every millisecond, it had a median of 2.6 ms for
the same 7.3 cores, and a p99 of 6.6 ms against 8.8. The reverse doesn't hold: to get down to the shared log's 220
entries a second, each of ten logs would have to make its appends wait for some 45 ms.

We expected the hot partition's neighbours to gain from logs of their own, and saw no sign of it. In the median second,
the p99 of all the other topics was 9.4, 8.9 and 8.9 ms with a shared log, and 10.0, 9.5 and 9.4 ms without. Only a
ninth of them share the hot node, so a small gain would be hidden.

## What it costs

An heir reads the dead node's whole tail, even for one partition of it, and a ledger can go only once every partition's
records in it have expired. We didn't time failovers with a log for each partition. They would replay less, but fence
and close ten logs instead of one, and the store would keep 4,096 chains instead of 400.

The rival is in commit `bc911d9` and was removed in `09b0332`. To time it again, check out the first, build, and run
`rivals/run.py lab-runs/run 801 cool:usual:5ms cool:per-partition:5ms hot:usual:5ms hot:per-partition:5ms`.
