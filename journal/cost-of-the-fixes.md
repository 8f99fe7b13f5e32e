# What the fixes for correctness cost

Each file in [the list of bugs](README.md#bugs) says what its own fix costs. This page has the effect of them together on two workloads. Each was run three times,
alternately with b7274e2, on an otherwise idle machine with 32 cores. Nothing was tuned.

| workload and figure | limit | b7274e2 | with the fixes |
| --- | ---: | --- | --- |
| hot-split, worst one-second p99, ms | 25 | 18.7, 11.6, 9.3 | 10.9, 11.2, **36.6** |
| hot-split, time to split, s | 2 | 0.39, 0.46, 0.36 | 0.49, 0.47, 0.45 |
| hot-split, servers' cores | | 6.3, 6.5, 5.9 | 6.3, 6.2, 6.7 |
| quick-failover, worst wait, ms | 600 | 578, 447, 393 | 393, 516, 410 |
| quick-failover, servers' cores | | 8.2, 7.0, 7.2 | 8.2, 7.3, 7.3 |

hot-split was timed at 46ab02f and quick-failover at bcf3cbb, so neither includes the last few fixes. Each side missed a limit of hot-split once: b7274e2 that on
other topics' latency, in its first run, and the new code that on the worst second. The cause of that second wasn't looked for.

A split may have become up to 0.1 s slower. The other medians lie within the old code's range. Both workloads use Cleave's own client, so they don't show what stock producers'
digests, the ordering of stock requests or the gateway's confirmations cost. Those weren't timed.
