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

## At format level 6

The same commands were run again for 2f74f69, which has the changes to the append and fetch paths that came with level 6. The host was noisier, above all in the first two pairs.

| | 3aceeb6 | 2f74f69 |
| --- | --- | --- |
| hot split, worst second's p99, ms | 20.9, 19.3, 11.8 | 12.4, 9.5, 14.1 |
| the whole run's p99, ms | 12.0, 9.9, 7.0 | 7.7, 8.1, 7.2 |
| median, ms | 2.9, 3.5, 2.6 | 3.0, 3.0, 2.6 |
| servers' cores | 6.5, 6.7, 6.1 | 6.6, 6.7, 6.2 |
| cold catch-up on one partition, MB/s | 390, 395, 457 | 412, 395, 439 |
| on 5,000 topics, MB/s | 100, 95, 123 | 116, 114, 115 |
| the same, bytes read from disk for each delivered | 1.7, 1.8, 1.7 | 2.6, 2.5, 2.6 |
| on 5,000 topics with Cleave's client, MB/s | 472, 691, 699 | 538, 695, 499 |

Only the disk reads differ beyond the spread. So the 2 ms and the tenth above aren't confirmed, and this noise couldn't have shown them either. One run of 3aceeb6 missed its limit for bystanders.

## With 400 nodes

`kestrel-one-machine.yaml` saturates its machine, so a small cost for each node could decide it. Its cluster was therefore run with 60,000 topics, no events and 15 s each of warm-up and traffic,
under `workloads/extra/measure --cost-between 1 12`, alternately on the same kind of machine.

| | 3aceeb6 | 5e1c099 |
| --- | --- | --- |
| servers' cores | 28.0, 28.9, 29.1 | 29.0, 30.4, 30.2 |
| cores of the threads that talk to peers | 1.2, 1.5, 1.2 | 2.1, 2.5, 2.4 |
| a node's resident memory, MiB | 141, 141, 141 | 144, 144, 144 |
| median wait, ms | 4,047, 342, 52 | 3,359, 244, 148 |

The fixes cost about one core in thirty, nearly all of it between peers. Nobody has looked for the message that causes it. The waits followed the host's other load, and say nothing about the commits.
