# What the fixes since 3aceeb6 cost

Commits 3aceeb6 and f4db8ee were timed alternately, three times each, on an otherwise idle virtual machine with 32 cores. The commands were
`workloads/extra/measure workloads/hot-split.yaml` and `CASES=large,one,many comparison/compare cleave-reads 2000`.

| | 3aceeb6 | f4db8ee |
| --- | --- | --- |
| hot split, worst second's p99, ms | 10.3, 9.3, 9.0 | 11.6, 11.2, 11.2 |
| the whole run's p99, ms | 7.3, 7.4, 7.9 | 7.5, 6.9, 6.9 |
| median, ms | 2.6, 2.8, 2.8 | 2.7, 2.4, 2.8 |
| servers' cores | 6.0, 6.2, 6.3 | 6.2, 5.9, 5.9 |
| cold catch-up on a large topic, MB/s | 664, 519, 474 | 464, 487, 664 |
| on one partition, MB/s | 414, 450, 489 | 419, 448, 401 |
| on 5,000 topics, MB/s | 133, 114, 123 | 108, 117, 112 |
| the same, bytes read from disk for each delivered | 1.6, 1.7, 1.6 | 2.4, 2.5, 2.4 |
| on 5,000 topics with Cleave's client, MB/s | 627, 680, 746 | 422, 625, 652 |

The worst second of a split is about 2 ms worse, and nobody has looked for the fix that causes it. Catching up on many topics is about a tenth slower, and reads half as much again from disk.
That is probably the price of [giving every partition its turn](full-links.md), which wasn't timed by itself. The other figures haven't moved beyond their spread.
