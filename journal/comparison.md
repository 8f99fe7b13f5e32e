# A fair comparison with Kafka and Pulsar

## The problem

The first comparison flattered Cleave in two ways. Kafka was asked for a reassignment, which copies every moved record,
although it also has a preferred-leader election, which copies nothing. And Cleave was driven by its own client, which
knows about splits, while most users will bring Kafka's. [The comparison's page](../comparison/README.md) has the method as it is now.

## Decisions

**One class drives Kafka and Cleave.** The lab can run stock producers too, but with its own settings, timing and checker. With
`StockClients`, no setting can differ by accident. Cleave is started by `cleave up` and split through its HTTP API, so the harness
links to none of its code. Pulsar doesn't speak Kafka's protocol, and keeps its own client.

**Kafka makes both of its moves in one trial.** Starting and warming it takes longer than the moves do. The reassignment comes
second and goes to a fifth broker, so that its destination is still empty.

**The replicas are reordered before the clock starts.** An election needs the new leader first in each topic's list of replicas.
An operator would have to arrange that, but it moves nothing, so Kafka isn't charged for it. A topic whose election is
"not needed" fails the trial, since its leader would have moved outside the measurement.

**The windows are shorter**: 5 s before the command and 5 s after it is done, where they were 10 s and 30 s. This lets three
rounds fit into 20 minutes. An append counts in the second in which it was due, however late its answer comes, so a long stall is still
counted whole. A disturbance that begins later than 5 s after the move is missed, for every system.

## Tuning Kafka's election

We expected an election of 50 topics to cost milliseconds. It stalled them for over 2 s, which looked like timers and not like
work. These trials had 100 topics and 300 appends a second, on a machine that other jobs overloaded three or four times over, so
they show only large differences. The first row also had a shorter warm-up, 2 s against 10 s.

| settings | the election's worst latency, ms | the reassignment's, ms |
| --- | ---: | ---: |
| as in the first comparison | 3,180; 2,300 | 2,030; 2,249 |
| with `replica.fetch.backoff.ms=20` (default 1,000) | 1,111 | 1,075 |
| and `replica.fetch.wait.max.ms=50` (default 500) | 1,649; 555 | 1,114; 522 |
| and the producer's retry backoff at 20 to 100 ms (default 100 to 1,000) | 2,382; 1,268 | 1,170; 823 |

We kept the two broker settings. The first seems to take about a second off, and the second's gain is within the noise. The producer's
backoff showed no gain, so it stays at its default. The first comparison had neither setting, so it may have overstated Kafka's
latency by a second or so.

## The fourth comparison

The page's runs are of 80a350aa8, on 16, 1,000 and 50,000 topics, with Kafka syncing every append. The aim was half of the peers' CPU at equal durability. Cleave took 41 to 44% of Kafka's on 16 topics, 34 to 38% on 1,000,
and 18 to 19% of Pulsar's, round by round. Kafka can't take 50,000 topics there, for want of open files. There was time for only two rounds at that size, and none for Pulsar at the others or for the gateway.
The cores waited 72, 11 and 23 s for the host's in the three rounds.

Syncing is a poor setting for Kafka, whose design relies on copies instead. It was behind on 1,000 topics before anything moved, so the third comparison is the fairer one of a move.

**Kafka's producer on 50,000 plain topics was new, and is bad:** a median of 36 to 42 ms before the split, and waits of nearly a second in it. The servers used only 1.5 cores, so we suspect the producer's one sending thread,
which has 12,500 topics to look at. It wasn't profiled.

## The third comparison

Its runs are of fd4319f8, with Kafka in memory, on 5,000 topics; `pulsar` and `cleave` had 50,000. There was time for only two rounds. The host withheld 894 and 3 core-seconds from the peers' rounds, and 1 and 28 from Cleave's, so the peers' second round is the fair one.
That run of the peers agrees with the second comparison. **Cleave's splits have become rougher since then, and we haven't found out why.** With its own client the worst second rose from 15 to 27 or 28 ms, while the median and the
p99 before the split halved. The two builds weren't timed alternately.

| round | trial | worst second's p99 | worst latency | done, s | median before | p99 before | cores | topics moved | appends |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | `kafka`, election | 5,492 | 5,711 | 3.94 | 140.1 | 268.6 | 16.3 | 2,500 | 795,000 |
| 1 | `kafka`, reassignment | 4,992 | 5,261 | 13.16 | 121.2 | 258.8 | 17.3 | 2,500 | the same trial |
| 1 | `pulsar` | 17,692 | 17,881 | 20.23 | 3.7 | 6.4 | 13.9 | 25,110 | 520,000 |
| 1 | `cleave-stock` | 132.7 | 176.6 | 0.46 | 4.5 | 10.1 | 2.3 | 2,499 | 225,000 |
| 1 | `cleave-gateway` | 46.6 | 54.3 | 0.36 | 3.9 | 9.8 | 2.7 | 2,499 | 225,000 |
| 1 | `cleave` | 26.8 | 48.1 | 0.43 | 2.0 | 4.4 | 2.1 | 23,150 | 270,000 |
| 2 | `kafka`, election | 2,719 | 2,806 | 2.63 | 33.1 | 60.3 | 19.5 | 2,500 | 715,000 |
| 2 | `kafka`, reassignment | 2,601 | 2,639 | 6.63 | 45.8 | 122.9 | 19.0 | 2,500 | the same trial |
| 2 | `pulsar` | 10,752 | 11,416 | 12.22 | 1.6 | 2.7 | 13.7 | 25,110 | 440,000 |
| 2 | `cleave-stock` | 126.6 | 221.4 | 0.35 | 3.7 | 7.0 | 2.0 | 2,499 | 225,000 |
| 2 | `cleave-gateway` | 63.5 | 76.8 | 0.41 | 4.7 | 10.0 | 2.7 | 2,499 | 225,000 |
| 2 | `cleave` | 28.2 | 50.7 | 0.45 | 2.4 | 4.8 | 2.4 | 23,248 | 270,000 |

## The second comparison

| round | trial | worst second's p99 | worst latency | done, s | median before | p99 before | cores | topics moved | appends |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | `kafka`, election | 2,963 | 3,172 | 3.04 | 25.2 | 63.3 | 19.3 | 2,500 | 725,000 |
| 1 | `kafka`, reassignment | 2,802 | 3,012 | 6.75 | 51.1 | 132.3 | 20.2 | 2,500 | the same trial |
| 1 | `pulsar` | 10,471 | 11,237 | 12.59 | 1.9 | 2.7 | 14.6 | 25,110 | 440,000 |
| 1 | `cleave-stock` | 119.2 | 203.7 | 0.37 | 5.4 | 11.3 | 1.7 | 2,499 | 225,000 |
| 1 | `cleave-gateway` | 39.9 | 48.6 | 0.31 | 8.5 | 21.1 | 1.8 | 2,499 | 225,000 |
| 1 | `cleave` | 15.0 | 31.9 | 0.34 | 4.6 | 7.7 | 1.9 | 22,856 | 270,000 |
| 2 | `kafka`, election | 2,555 | 2,710 | 2.39 | 36.1 | 68.8 | 19.6 | 2,500 | 735,000 |
| 2 | `kafka`, reassignment | 2,825 | 2,893 | 8.11 | 46.8 | 128.1 | 19.5 | 2,500 | the same trial |
| 2 | `pulsar` | 12,577 | 12,803 | 14.39 | 1.8 | 2.6 | 14.3 | 25,110 | 460,000 |
| 2 | `cleave-stock` | 88.7 | 148.2 | 0.30 | 6.1 | 11.0 | 1.8 | 2,499 | 225,000 |
| 2 | `cleave-gateway` | 40.7 | 49.8 | 0.28 | 8.0 | 17.3 | 1.9 | 2,499 | 225,000 |
| 2 | `cleave` | 14.0 | 32.4 | 0.35 | 4.6 | 8.9 | 1.9 | 22,856 | 270,000 |
| 3 | `kafka`, election | 2,002 | 2,156 | 1.69 | 38.7 | 66.2 | 20.2 | 2,500 | 695,000 |
| 3 | `kafka`, reassignment | 2,589 | 2,845 | 5.99 | 47.3 | 129.7 | 19.2 | 2,500 | the same trial |
| 3 | `pulsar` | 13,802 | 14,017 | 15.45 | 1.9 | 2.7 | 14.2 | 25,110 | 470,000 |
| 3 | `cleave-stock` | 121.2 | 170.6 | 0.32 | 6.5 | 12.4 | 1.8 | 2,499 | 225,000 |
| 3 | `cleave-gateway` | 58.2 | 69.9 | 0.34 | 7.3 | 15.1 | 2.0 | 2,499 | 225,000 |
| 3 | `cleave` | 18.2 | 37.1 | 0.38 | 4.6 | 9.4 | 1.8 | 22,856 | 270,000 |

## What changed in the results

The second comparison's runs are of commit `1c46da1`. After it, and before the release, the JVM's compiler and collector threads got a lower priority, and relays
were turned off for clusters on loopback. The trials weren't repeated with those changes.

| median worst latency | the first comparison | the second |
| --- | ---: | ---: |
| Kafka, reassignment | 6,223 ms | 2,893 ms |
| Kafka, election | | 2,710 ms |
| Pulsar | 19,769 ms | 12,803 ms |
| Cleave, its own client, 50,000 topics | 46.6 ms | 32.4 ms |
| Cleave, Kafka's producer, 5,000 topics | | 171 ms; 50 ms through a gateway |

The first comparison's factor of 119 over Kafka becomes 16 when the move and the client are fair. We expected most of that to come
from the election, but it is hardly gentler than the reassignment, only done sooner. Most comes from the stock producer, and from a
faster Kafka. Kafka had the two new settings, a quieter host and less to copy, and we can't say which helped most. Pulsar's settings
didn't change, so its gain is from the host or the shorter warm-up, and Cleave's own gain may be too. The machine's cores waited 10 to
26 s in all for the host's during each round of the peers, and under 1 s during Cleave's.

## The first comparison

It ran for 30 s after each move, with warm-ups of 30 s (Kafka: 60 s), four Kafka brokers, and each system's own client. Kafka's
move was a reassignment.

Here is every run, in the order in which they were made, with commit `2781d69` on an otherwise idle virtual machine of
32 cores (AMD EPYC), 125 GiB and one ext4 disk. Waits are in milliseconds.

| system | topics | worst second's p99 | worst wait | done, s | p99 before | cores | topics moved | appends |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Pulsar | 50,000 | 17,343 | 17,910 | 18.7 | 4.9 | 11.9 | 25,110 | 940,000 |
| Cleave | 50,000 | 19.2 | 44.3 | 0.56 | 9.7 | 1.3 | 24,268 | 800,000 |
| Kafka, on disk (1) | 5,000 | 12,419 | 12,999 | 18.6 | 6,093 | 18.1 | 2,500 | 895,000 |
| Cleave | 5,000 | 30.0 | 47.6 | 0.28 | 11.8 | 1.1 | 2,407 | 755,000 |
| Kafka, in memory | 5,000 | 4,221 | 4,447 | 10.4 | 75 | 19.5 | 2,500 | 1,115,000 |
| Cleave | 5,000 | 39.4 | 60.2 | 0.26 | 9.0 | 1.2 | 2,407 | 755,000 |
| Pulsar (2) | 50,000 | 19,604 | 19,769 | 22.1 | 7.3 | 12.4 | 25,110 | 980,000 |
| Cleave | 50,000 | 25.6 | 46.6 | 0.55 | 10.0 | 1.3 | 24,268 | 800,000 |
| Kafka, in memory (2) | 5,000 | 7,276 | 7,561 | 12.2 | 156 | 17.6 | 2,500 | 1,135,000 |
| Cleave | 5,000 | 28.4 | 52.5 | 0.31 | 10.8 | 1.5 | 2,402 | 755,000 |
| Pulsar (2) | 50,000 | 24,969 | 25,659 | 26.9 | 7.3 | 12.9 | 25,110 | 1,020,000 |
| Cleave | 50,000 | 36.1 | 56.8 | 0.71 | 12.0 | 1.8 | 24,268 | 800,000 |
| Kafka, in memory (2) | 5,000 | 5,732 | 6,223 | 11.7 | 111 | 20.0 | 2,500 | 1,125,000 |

1. Kafka never became steady in this run, so it is left out of the medians. Its later runs had twice the warm-up and
   kept their data in memory, on tmpfs; we don't know which of the two helped. Cleave and Pulsar stayed on the disk.
2. The machine's host was busy, and its cores waited 160 to 610 s in all for the host's during these runs, against 18 s
   or less during the others. That hurts the peers, which use many cores, so their best runs are the fairer ones.

The first four runs were on one such machine, and the rest on another.
