# Timed runs on one machine

This is the record of the timed runs of versions 0.1.0 and 0.2.0 on one machine, with their commits. [The performance page](../docs/performance.md) has only the newest
figures, and [the runs on many machines](runs-at-scale.md) are separate. Each section's "final code" is the last build when that section was written.
[The newest runs](#the-final-append-path-beside-5ad369d-and-the-baseline) come last.

![Waits through a split of 50,000 topics at 50,000 appends a second](../docs/images/hot-split.svg)

The plot is the first of the three runs below, and their median by its worst second.

## Method

- **The machines** were otherwise idle virtual ones with 32 cores, 125 GiB and OpenJDK 17: one kind with Intel cores, and one with AMD
  EPYC. Their hosts have other tenants, and the same work can take a third longer from one minute to the next. All servers and the
  clients share the cores, loopback and **one disk**, so there is no real network, and that disk takes all three copies of everything.
- **The cluster** is 9 nodes, 3 store members and 2 coordinators, each a process. An append is acknowledged after two of
  its three copies are fsynced.
- **The load is open-loop.** A wait runs from when an append was due until its acknowledgement, retries included, so a
  stall can't hide by slowing the writers. [workloads/README.md](../workloads/README.md) defines each figure.
- **Every timed run is also checked:** every acknowledged append is read back and held to the promises.
- **The baseline** is the first commit that did the whole job, [`e4cc720`](baseline.md). It and the current
  code were timed alternately, each with its own lab and with today's options for the load's JVM.

To repeat a run:

    ./cleave lab run workloads/hot-split.yaml --report lab-runs/hot-split.json   # a report, a page and a plot
    workloads/extra/measure workloads/hot-split.yaml                             # the same, printed in a few lines

## The hot split

[hot-split.yaml](../workloads/hot-split.yaml), unchanged: 50,000 appends a second, 90% of them to the 50,000 topics of
the partition that is split. Three runs of the final code, `09f9e5e`, on the Intel machine. Each met every limit and kept every promise,
with 4,253,750 appends read back.

| | limit | median | the three runs | the baseline's three |
| --- | ---: | ---: | --- | --- |
| **worst one-second p99, ms** | 25 | **6.2** | 6.2, 6.2, 16.8 | 360, 295, 272 |
| the same while the split was open | | 6.0 | 6.0, 6.2, 5.5 | 38.9, 191, 16.4 |
| the same before the split | | 7.7 | 9.4, 6.0, 7.7 | 118, 367, 107 |
| worst wait, ms | 150 | 14.3 | 14.3, 11.2, 27.0 | 369, 377, 317 |
| split, s | 2 | 0.43 | 0.46, 0.42, 0.43 | 0.65, 0.64, 0.69 |
| hand-over's pause, ms | | 3.7 | 3.3, 3.7, 3.9 | 4.3, 4.4, 6.8 |
| largest child's share | 0.6 | 0.500 | 0.501, 0.500, 0.500 | 0.501, 0.501, 0.501 |
| other topics' p99, after over before | 1.2 | 1.00 | 0.98, 1.00, 1.01 | 3.92, 0.63, 2.42 |
| p50, ms | | 3.2 | 3.3, 3.2, 3.1 | 4.6, 6.3, 4.5 |
| p99, ms | | 6.2 | 6.4, 6.2, 6.1 | 242, 293, 204 |
| live readers' p99, ms | p99 + 10 | 7.6 | 7.6, 7.6, 7.4 | 245, 295, 211 |
| the same in the split's second | | 8.0 | 8.0, 8.9, 7.7 | 46, 193, 20 |
| server cores | | 5.0 | 5.2, 5.0, 4.6 | 8.0, 7.8, 7.4 |
| a node's memory, MiB | | 756 | 750, 756, 794 | 560, 554, 566 |
| generator's lateness, worst, ms | | 7.0 | 8.0, 4.0, 7.0 | 322, 332, 227 |

- **The baseline's figures flatter us.** Its load generator was nearly as late as its waits were long, so on this machine most of
  them aren't its servers'. In an earlier timing on the AMD machine its worst seconds were 56, 48 and 309 ms.
- **The split's second** is within 0.5 ms of those after it. What shows is a step of under 1 ms, since each of the two logs
  now [batches for longer](batching.md). Live readers' p99 was 0.3 to 1.4 ms higher in that second.
- **The 16.8 ms** was a single second, 25 s after the split, and we don't know its cause. The spells of 12 to 23 ms that every
  run of `b11bbed` had on the AMD machine haven't been seen since bookies [write past the page cache](page-cache.md).
- **One more run was worse.** Cut to 22 s to time a replay, it had 23.9 ms in the split's own second, in which the generator was 21 ms late.
  With only two seconds after the split, that put the other topics' ratio at 1.77.
- **On the AMD machine**, cut to 30 s with the split at 4 s, the worst seconds were 8.5, 9.5 and 8.3 ms, each the split's own, against
  6 to 7 in a typical one. The worst waits were 17, 18 and 15 ms, and the splits took 0.49 to 0.60 s. The baseline's runs between them were
  stopped by a time limit that we had set too short, and gave no figures.
- **Security** cost 14% more CPU, 0.3 ms at the median and 0.1 s of the split, in three pairs at `55dccf9`. One secure run of the final
  code, cut to 26 s, had a worst second of 6.1 ms.

## Since 0.1.0

This version and the previous one were timed alternately on idle AMD machines. Every run kept every promise.
[The journal](half-a-million-a-second.md) says what changed.

**The hot split** meets every limit, but **it is no longer as good as in 0.1.0**. The median latency is about 1.8 ms higher, and the servers
take about 30% more CPU. These runs were cut to 13 s, with 15 s of warm-up, the split at 5 s and one record of history. Each version ran with its own lab.

| | `7040c4f` | 0.1.0 | earlier in this version | 0.1.0 then |
| --- | --- | --- | --- | --- |
| worst one-second p99, ms | 13.4, 9.7 | 8.6, 7.2 | 10.2, 12.2 | 22.0, 8.4 |
| p50, ms | **5.6, 5.2** | 3.6, 3.4 | 4.1, 4.8 | 3.6, 3.6 |
| split, s | 0.49, 0.37 | 0.49, 0.49 | 0.41, 0.48 | 0.50, 0.50 |
| server cores | **7.0, 6.3** | 5.3, 4.9 | 5.4, 6.5 | 5.8, 5.7 |
| clients' cores, after the split | 1.9, 1.6 | 2.5, 2.4 | | |
| written to disk, MB/s | | | 113, 112 | 222, 223 |

The last two columns are from before metrics, quotas, topics' partitions and [polling](lone-appends.md) were added. Polling probably explains about 1 ms
of the median, and the clients' lower CPU. About half of the servers' extra CPU is the optimising compiler's, which still took 0.8 cores in these short runs. We didn't
time the changes apart. A first series, on a busy host, had worst seconds of 26.9, 10.2 and 12.9 ms against 25.0, 11.8 and 8.8.

The rest of this section is from before those additions too, and wasn't timed again.

**Half a million appends a second** are served once the hot partition is split four ways. With 100-byte records the last run met the goal
of a p99 under 25 ms. With larger ones the one disk is the limit. The goal of 50,000 appends for each core-second **was missed by 8%**.
The rate climbs from 50,000 during the first 6 s. The p99 covers the whole run, and the other figures only the full rate. Each row is one run.

| workload | seconds | p99, ms | worst second's p99 | appends per core-second | written to disk, MB/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| `extra/highest-rate-small.yaml`, with 100-byte records | 30 | 19.2 | 63 | 46,000 | 296 |
| the same in the first series | 20 | **44** | 140 | 46,500 | 545 |
| `extra/highest-rate.yaml`, with hot-split's sizes, in the first series | 20 | **75** | 114 | 45,200 | 773 |

**A writer that awaits each answer** on a quiet cluster waited 1.7 ms at the median and 6.2 ms at the p99, against 5.1 and 8.0 ms before.
That is one run of each. After only 3 s of warm-up instead of 8, the median was 2.2 ms.

**Each copy writes 1.56 bytes for a byte of payload** at 30,000 appends a second, against 3.2 before. A file system that is slow to
lengthen files, as ext4 with a journal is, still gets every block twice until the first files expire. That workload has three nodes
and only 4 s of warm-up, and took **3.3 cores against 2.6**, more than half of the difference in the compilers.
See [write amplification](write-amplification.md).

To repeat these:

    workloads/extra/measure workloads/extra/highest-rate.yaml --cost-between 8 59   # CPU by thread, and bytes written
    workloads/extra/measure workloads/extra/write-cost.yaml --cost-between 1 9
    workloads/extra/measure workloads/extra/quiet.yaml --await-each-at 0

## Untidy traffic and overloaded owners

Three workloads test the split where CPU is short. They ran unchanged at `7040c4f` on an idle AMD machine, and every run kept every promise.
Overloaded-split met every limit in three runs of three. **Self-relief missed in all three, and mixed-traffic in its one.**

| workload | figure | limit | the runs | earlier in this version |
| --- | --- | ---: | --- | --- |
| [mixed-traffic](../workloads/mixed-traffic.yaml) | worst second's p99, ms | 25 | **62** | **61** |
| | the same before the split | 25 | **27** | **71** |
| | worst wait, ms | 100 | **170** | **132** |
| | split, s | 1 | 0.59 | 0.62 |
| [overloaded-split](../workloads/overloaded-split.yaml) | split, s | 1.5 | 0.81, 0.61, 0.57 | 0.63, 0.51 |
| | hand-over's pause, ms | 50 | 29, 47, 36 | 15, 27 |
| | worst wait, ms | 2,500 | 1,368, 479, 424 | 827, 352 |
| [self-relief](../workloads/self-relief.yaml) | worst second's p99, ms | 75 | **279, 81, 167** | 64, 59 |
| | worst wait, ms | 250 | **365**, 128, **274** | 72, 69 |

- **Mixed-traffic** had a p99 of 13 to 36 ms in its bursts and of 7 to 21 ms outside them, except in two seconds. The split's had 60 ms, and the first of the second burst had 62.
  At a cutover all 24 nodes fetch the new ring at once, and [that takes more CPU than the machine has left](lone-appends.md#the-cause-that-remains).
  Part of the gain before the split is the lab's, whose own collector no longer pauses the clients. We have no run that shows this version to be better than 0.1.0 here.
- **Self-relief has become worse, and we don't know why.** In each run the twelfth second, in which the policy splits, missed the limit. The first run also had a busy host.
  Its two earlier runs, one of them cut short, were on another machine, and before metrics, quotas, topics' partitions and polling were added.
- **The overloaded owner** had a p99 of 128 to 1,188 ms until the split. Version 0.1.0 took 18 s for this split.

Most of the slow seconds that 0.1.0 had in mixed-traffic were the lab's fault, since it gave its clients too few threads for a burst. In one
short run of each, 0.1.0's worst second was 195 ms with the old lab and 49 ms with the mended one. [The journal](untidy-traffic.md)
has the causes and the runs that led to the present policy and JVM options.

## A hundred times the history

`short-history.yaml` and `long-history.yaml` have 5 and 500 records in each hot topic. Both were cut to 36 s with the split at
5 s, and timed alternately at `6eef7df`. The goal was a ratio of 1.5 at most.

| | 5 records | 500 records | ratio of medians |
| --- | --- | --- | ---: |
| split, s | 0.47, 0.51, 0.47 | 0.56, 0.54, 0.53 | 1.15 |
| worst wait, ms | 39.7, 20.6, 19.5 | 29.2, 20.6, 19.5 | 1.0 |
| worst one-second p99, ms | 23.2, 10.0, 9.1 | 13.9, 9.5, 9.3 | 0.95 |

The final code ran both in full once, side by side on one disk. The splits took 0.46 and 0.44 s, and the worst waits were 43 and 21 ms.

## Higher rates

The goal is 25,000 appends per core-second at the highest rate whose p99 is under 25 ms. On the Intel machine the final code
does **30,400 at 215,000 a second**, with a median p99 of 10 ms. One run of the three had a stall of 0.3 s before its split, which we can't explain, and
missed the p99. So did one of [three shorter runs](higher-rates.md#slower-checkpoints), which also missed the CPU. The final code wasn't tried at higher rates, nor
at this one on the AMD machine, where the older rows are from.

All runs have hot-split's traffic (`extra/high-rate.yaml`, with 25 s on the clock in the first row and 40 in the others) and the default
settings, and all kept every promise. The two rows at 200,000 were timed alternately.

| appends a second | commit | p99, ms | live readers' p99 | appends per core-second |
| ---: | --- | --- | --- | --- |
| 215,000 | **the final code** | 10.3, **46.3**, 8.8 | 10.9, 66.6, 9.7 | 30,600, 30,400, 30,300 |
| 200,000 | `9d7d548`, embedded bookies on BookKeeper's storage classes | **27.5**, 15.7, **4,588** | 29.1, 16.1, 6,521 | 18,100, 23,300, saturated |
| 200,000 | `9907928` | 13.2, 12.7, 16.5 | 14.3, 13.3, 17.4 | 24,000, 24,500, 23,900 |
| 215,000 | `b11bbed` | **877, 104, 132** | 2,179, 105, 146 | 26,100, 26,700, 26,600 |
| 240,000 | `9907928` | **220, 206, 416** | 270, 272, 725 | 32,900, 30,800, 33,700 |

In `b11bbed`'s runs most seconds had a p99 of 9 to 20 ms, and a few stalls spoiled each run. At 240,000 the hot owner's one thread is
**the next bottleneck**. Two of those runs also show relief: the hot topics' p99 was about 100 ms before the split, and 8 to
23 ms after it. A `log.linger` of 15 ms saved about a quarter of the CPU at 150,000 a second, on the old storage.
[The journal](higher-rates.md) says what was tried.

**Replaying a busy topic** with kcat, from among the 50,000, ran at 62,000 records a second on the Intel machine, against a goal of 50,000.
Writers' p99 rose by 1.3 ms. That is one run, and it was 151,000 [while the page cache held everything](page-cache.md#the-price). The AMD machine did 77,000
to 91,000 then, or 44,000 to 56,000 with a busy host, and hasn't been timed since, so **the goal may be missed there**.
[The journal](readers.md) has the runs and their caveats. Repair and expiry were timed on other machines:
see [repair](repair.md), [its pace](repair-pace.md) and [retention](retention.md).

## Size, overload and relief

Commit `78050bf`, on the Intel machine. All runs kept every promise.

- **500,000 topics** (`half-million.yaml`): the split took 2.5, 2.6 and 2.5 s. The worst wait was 19, 104 and 17 ms, against
  a limit of 150, and the worst second's p99 10.5, 39 and 10.0 ms. The middle run had such seconds before its split too.
- **Overload** (`measure overload.yaml --memory`): 500,000 appends a second for 4 s, with a node paused. Waits rose to 1.7, 2.7
  and 3.7 s, and were back under 10 ms within five seconds of the burst's end. The split took 1.7, 2.3 and 1.3 s, and no node
  passed 1,113 MiB.
- **Relief**: 100,000 appends a second, with each node held to one core. The hot topics' p99 in the
  seconds before the split was 18 to 83, 52 to 692 and 28 to 135 ms. From a second after its end it was **14 to 84**, 10 to 40 and
  11 to 46 ms. So a typical second got about twice as quick or better, but one core for each node
  doesn't bring waits back to the 7 ms that they had with more.

`b11bbed` ran each once more on that machine. Half a million topics were split in 1.8 s, with a worst wait of 12 ms. Overload's
waits rose to 2.2 s, and no node passed 923 MiB. Relief took the p99 from 14 to 35 ms down to 8 to 21.

The final code split half a million topics in 2.2 s on 16 cores, with a worst wait of 28 ms. Overload's waits rose to 2.4 s, and no node passed
911 MiB. Each ran once, and relief wasn't run again.

## Consumer groups

**Ten thousand groups don't disturb the hot split.** [many-groups.yaml](../workloads/many-groups.yaml) is hot-split.yaml with 10,000 groups, half of them in the
partition that is split. Each has one member, which sends heartbeats and commits at Kafka's default rates but reads nothing. It ran once, unchanged, on an idle
AMD machine at `9143845`. It kept every promise and met every limit, and no group rebalanced.

| | limit | the run |
| --- | ---: | ---: |
| worst one-second p99, ms | 25 | 15.3 |
| worst wait, ms | 150 | 49.7 |
| split, s | 2 | 0.40 |
| other topics' p99, after over before | 1.2 | 0.97 |
| server cores | | 8.3 |

**[stock-clients.yaml](../workloads/stock-clients.yaml)** reported no rebalance through its split, its frozen owner and its kill, and kept every promise. It ran on a
machine with a load average of 180, where its worst second's p99 of 204 ms missed the limit of 30. It missed that limit in its [other runs](#failovers) too.

**A group of 100 members on 40,000 topics misses its goal**, which is that readers are within 15 ms of writers at the p99. They were 20 ms behind.
[large-group-gateway.yaml](../workloads/extra/large-group-gateway.yaml) connects the members through a gateway, and they commit every second. It ran once, unchanged, at `9a8bf72`, on an
AMD machine whose host was busy. It kept every promise, and the group didn't rebalance.

| p99, ms | writers | readers | difference |
| --- | ---: | ---: | ---: |
| **the whole run** | 25.9 | 46.3 | **20.4** |
| each of the first 29 seconds, but for the next two rows | 16 to 24 | 22 to 32 | 4 to 11 |
| the split's second | 28 | 78 | 50 |
| the kill's second | 369 | 430 | 61 |
| each of the last 11 seconds | 20 to 35 | 31 to 64 | 11 to 29 |

All hundred consumers share the load's process, whose generator was 11 to 25 ms late at some point in every second. We don't know why the last seconds were slower.
The run is too short to include the consumers' refresh of their metadata every five minutes. Without a gateway, the same group
[stalled for 50 s after the split](consumer-groups.md#on-an-idle-machine).

## Beside Pulsar and Kafka

Half of a hot server's topics move to another, at 10,000 appends a second. These are medians of three runs on an idle
32-core machine. [The comparison](../comparison/README.md) has every run, the settings and the caveats.

| system and move | client | topics | worst second's p99 | worst latency | done after | the same p99 before the command | server cores |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Kafka, election | Kafka's | 5,000 | 2,555 ms | 2,710 ms | 2.4 s | 66 ms | 19.6 |
| Kafka, reassignment | Kafka's | 5,000 | 2,802 ms | 2,893 ms | 6.8 s | 130 ms | 19.5 |
| **Cleave**, split | Kafka's | 5,000 | **119 ms** | **171 ms** | 0.32 s | 11.3 ms | 1.8 |
| **Cleave**, split | Kafka's, through a gateway | 5,000 | **41 ms** | **50 ms** | 0.31 s | 17.3 ms | 1.9 |
| Pulsar, transfer | Pulsar's | 50,000 | 12,577 ms | 12,803 ms | 14.4 s | 2.7 ms | 14.3 |
| **Cleave**, split | Cleave's | 50,000 | **15 ms** | **32 ms** | 0.35 s | 8.9 ms | 1.9 |

Kafka's preferred-leader election copies nothing, so it is the closest rival. With the same producer, Cleave's worst latency is 16
times lower, or 54 times through a gateway. Against Pulsar it is 395 times lower. While nothing moves, Pulsar is the fastest.

## On stock BookKeeper

Everything else on this page is the built-in engine. In three short runs of the hot split [on BookKeeper](../docs/operating/bookkeeper.md), the worst second from the
split on was 11.5 to 11.9 ms, against 9.2 to 11.9 in the runs between them. Reading every topic back took 80 s against 5 to 7.
[The journal](stock-bookkeeper.md#the-timings) has every run.

## Trade-offs

Each was built both ways and timed: [copying ahead or sealing first](hand-over.md),
[a log for each node or each partition](one-log-a-node.md), and
[fixed or adaptive batching](batching.md).

## Failovers

`workloads/extra/failover-bounds` runs the workloads behind [the bounds on writers' waits](../docs/concepts/waits.md#how-long-writers-wait).

These are three unchanged runs of each workload at `c6b14f3`, on an otherwise idle AMD machine. Quick-failover had the machine to itself. The other three ran side by
side on 16 cores each and shared the disk, with two-machines ending before the stock clients' traffic was timed. Every run kept every promise.

| workload | longest wait, ms, when | bound | the three runs |
| --- | --- | ---: | --- |
| quick-failover | the hot owner freezes | 600 | 395, 377, **700** |
| | it is killed with the lease holder | 600 | 367, 338, **868** |
| stalled-coordinator | the lease holder freezes, twice | 250 | 125, 68, 68 |
| two-machines | both ends of a split freeze | 3,000 | 2,146, 2,056, 2,163 |
| | two more machines are killed | 3,000 | 1,704, 1,188, 1,130 |
| stock-clients, through a gateway | the hot owner freezes | 1,000 | 348, 364, 381 |
| | the new owner is killed | 1,000 | 315, 354, 289 |

- **Quick-failover met its bound in two runs of three.** In the third, the virtual cores waited 1,000 s in all for the machine's host, against 46 and 1 s in the others, and the worst
  second's p99 was 67 ms before any fault. In the first two, the owner was evicted after 199 to 227 ms, and its heir had adopted everything after 317 to 354 ms.
- **Stock-clients missed its other limit in all three runs.** The worst second's p99 in the 30 s from the split was 35, 51 and 100 ms, against 30. We don't know how much of that came from
  sharing the machine. No append failed, and the group never rebalanced.
- **Two lost machines** took two copies from 0, 1 and 0 of the ten logs in the freeze, and from 2 in each kill. That is 12% in all. [The journal](two-machines.md#where-the-copies-go) explains the share.
- **No healthy node was evicted** in those twelve runs, or in one of overloaded-split, counting each run's cold start and its read-back at full speed. They had 9 false suspicions in 4.2 node-hours, or
  2.1 a node-hour. Each made the suspect's heirs read between 0 and 27 MB in the background. Two of them were in overloaded-split's 0.16 node-hours.

**Stock clients without a gateway** wait for their own request timeout when an owner freezes. Each column is one run of `extra/stock-clients-direct.yaml`, at 12,000 appends
a second on a shared and overloaded machine. The owner was frozen for 15 s. Neither run had a failed append or a rebalance.

| longest wait, ms | Kafka's defaults | `request.timeout.ms=1000` |
| --- | ---: | ---: |
| frozen owner | 16,777 | 1,188 |
| killed owner | 704 | 623 |

The journal has [the follower's gain, ten times the topics and an hour-old ledger](log-follower.md#measured), and
[silent machines](silent-machines.md#measured).

## Fault workloads

Every run kept every promise and met every limit. They were held to 14 or 16 cores of the Intel machine, whose other cores
were busy. Five runs of each with the earlier embedded bookies met every limit too.

| workload | figure | limit | `9907928` | `b11bbed` | the final code |
| --- | --- | ---: | ---: | ---: | ---: |
| stalled-coordinator | worst wait, ms | 250 | 18 | 18 | 24 |
| | split, s | 50 | 31 | 33 | 33 |
| slow-gossip | worst wait, ms | 300 | 72 | 50 | 74 |
| | split, s | 4 | 0.62 | 0.53 | 0.79 |
| full-restart | recovery, s | 20 | 0 | 0 | 0 |
| | topics copied twice | 2,500 | 0 | 0 | 0 |
| node-loss | worst wait, ms | 3,000 | 1,188 | 1,122 | 1,196 |
| bad-disks | worst wait, ms | | 8,028 | 6,849 | 8,847 |

A second of node-loss's wait is the time for which a node may be silent. A killed process is noticed at once, and a killed hot
owner cost 0.5 to 1.3 s on shared cores. With each node held to two cores, an older commit's longest wait was 2.0, 2.1 and
**3.6 s**. See [failover](failover.md).

## 400 nodes on one machine

[kestrel-one-machine.yaml](../workloads/kestrel-one-machine.yaml), unchanged, met every limit in both runs since the lab's `log.linger`
for crowded machines was cut from 156 ms to 40. **With the longer linger, `b11bbed` had missed `recovery_s`**, since the linger alone kept the
p99 above what counts as calm. Each run read back all 8,600,000 appends and finished the split.

| | limit | `fdde580` | the final code |
| --- | ---: | ---: | ---: |
| recovery after the cut healed, s | 120 | 1.8 | 2.3 |
| the median node's memory, MiB | 250 | 138 | 138 |
| the hot topics' worst second before the split, ms | | 20 | 23 |
| worst wait, in the full restart, s | | 92 | 96 |
| topics copied twice | | 4,077 | 560 |
| server cores | | 22 | 23 |

Starting 400 JVMs on 32 cores takes a minute of that wait. Earlier commits counted up to 24,281 topics as copied twice, and one aborted the
split and never recovered. [The journal](crowded-machine.md) has what we know of both.

## The rebuilt append path beside 5ad369d

Full-length `hot-split.yaml` ran alternately on one machine with 32 cores. Its host withheld CPU in most runs, so only the last pair compares the two.

| commit | core-seconds withheld | worst second's p99, ms | median, ms | split, s | server cores |
| --- | ---: | ---: | ---: | ---: | ---: |
| 5ad369d | 2,214 | 725 | 122 | 1.90 | 5.0 |
| b4ec7dc7 | 757 | 33.8 | 7.8 | 0.71 | 6.2 |
| 5ad369d | 613 | 42 | 10.1 | 0.61 | 6.6 |
| b4ec7dc7 | 75 | 13.1 | 2.9 | 0.49 | 6.4 |
| 5ad369d | 1 | 10.7 | 4.3 | 0.45 | 6.0 |
| b4ec7dc7 | 1 | 12.3 | 2.7 | 0.52 | 6.4 |

## The final append path beside 5ad369d and the baseline

The workloads ran unchanged and in full on an idle AMD machine, in three rounds. Each round ran hot-split at e4cc720, then all three at 5ad369d, and then all three at fd4319f8, each commit with its own lab.
The baseline's load had `CLEAVE_JAVA_OPTS="-Xms4g -XX:+AlwaysPreTouch"`. Every run kept every promise. The host withheld 83, 54 and 26 core-seconds in the older commits' nine minutes of each round,
and 62, 27 and 12 in the six minutes of fd4319f8. We don't know in which seconds.

    workloads/extra/compare 5ad369d fd4319f8 --workloads workloads/{hot-split,mixed-traffic,quick-failover}.yaml

| hot-split | e4cc720 | 5ad369d | fd4319f8 |
| --- | --- | --- | --- |
| its limits | missed | met | met |
| **worst second's p99, ms** | 157, 135, 58 | 12.5, 12.4, 11.1 | **15.4, 12.9, 9.5** |
| the same while the split was open | 44, 36, 17 | 12.5, 12.4, 10.4 | 15.4, 12.9, 9.5 |
| the same before the split | 60, 37, 39 | 10.4, 9.4, 15.4 | 8.4, 7.1, 7.4 |
| worst wait, ms | 170, 143, 95 | 37, 19, 33 | 26, 32, 18 |
| median, ms | 5.2, 4.2, 3.9 | 5.2, 4.8, 4.7 | 2.4, 2.4, 2.6 |
| p99, ms | 98, 35, 27 | 9.2, 8.6, 8.6 | 7.0, 7.0, 7.2 |
| live readers' p99, ms | 100, 40, 31 | 10.1, 9.6, 9.7 | 8.3, 8.2, 8.5 |
| split, s | 1.12, 0.91, 0.76 | 0.57, 0.51, 0.52 | 0.58, 0.57, 0.60 |
| its pause, ms | 8.8, 8.2, 6.5 | 8.5, 6.1, 8.2 | 5.1, 7.0, 2.3 |
| largest child's share | 0.500, 0.500, 0.501 | 0.505, 0.505, 0.505 | 0.550, 0.550, 0.506 |
| other topics' p99, after over before | 3.57, 1.72, 1.26 | 1.00, 1.03, 1.01 | 1.04, 1.08, 1.02 |
| server cores | 9.7, 8.7, 8.0 | 7.6, 7.0, 6.9 | 6.2, 6.0, 6.2 |
| a node's memory, MiB | 581, 556, 568 | 855, 820, 827 | 909, 901, 921 |
| generator's lateness, worst, ms | 151, 133, 14 | 6.6, 9.2, 11.8 | 9.5, 7.9, 8.3 |

**The worst second is no better than at 5ad369d**, although the median has halved. It is now always the split's own, and stands out from the hot topics' ordinary 5 to 6 ms. The other topics' ordinary seconds have 8 to 9 ms.
The cut was less even in two runs, and we haven't looked for the cause. The baseline's two worst figures are mostly its generator's. [The series](hot-split-seconds.csv) has every second of fd4319f8's runs, in whole milliseconds from 10 on.

| mixed-traffic | 5ad369d | fd4319f8 |
| --- | --- | --- |
| its limits | missed | missed |
| **worst second's p99, ms** | 868, 169, 66 | **377, 26, 119** |
| the same while the split was open | 868, 161, 66 | 84, 22, 119 |
| the same before the split | 136, 123, 27 | 39, 46, 66 |
| worst wait, ms | 1,163, 289, 123 | 557, 61, 148 |
| median, ms | 7.4, 7.5, 6.5 | 6.7, 5.1, 4.7 |
| split, s | 0.99, 0.78, 0.77 | 0.91, 0.74, 0.79 |
| its pause, ms | 31, 22, 15 | 13, 3.9, 7.1 |
| server cores | 18.1, 17.2, 16.3 | 15.1, 13.0, 12.7 |

The worst seconds' ranges overlap, and the last pair, on the quietest host, favours 5ad369d. At fd4319f8 the hot topics had 21 ms or more only in the bursts. [The shortened runs' 47 and 53 ms](worst-second.md#where-it-ended-and-what-is-in-the-way) were too kind.

| quick-failover | 5ad369d | fd4319f8 |
| --- | --- | --- |
| its limits | met | met |
| **worst wait, ms** | 432, 442, 430 | **451, 487, 395** |
| the hot topics' p99 in the freeze's second, ms | 385, 406, 412 | 416, 446, 371 |
| the same in the double kill's | 399, 375, 358 | 364, 326, 291 |
| median, ms | 5.1, 4.9, 4.9 | 3.1, 2.8, 2.8 |
| server cores | 8.6, 7.7, 7.9 | 7.5, 6.8, 7.0 |
| healthy nodes evicted | 0, 0, 0 | 0, 0, 0 |

[One table](append-targets.md) sets these and the other workloads' figures against their targets.
