# Figures of many commits

Until commit 3585f3f the performance page had the newest measurement for each question, whichever build it came from. Readers couldn't tell what the present build does, so [that page](../docs/performance.md)
now has one table for one commit. These are the figures that left it. Those in **bold** missed their goal.

## The hot split

[hot-split.yaml](../workloads/hot-split.yaml) sends 50,000 appends a second to 9 nodes on one machine, 90% of them to the 50,000 topics of the partition that is split.
Three commits were timed alternately, in three full-length runs each. Commit fd4319f8 has today's append path, and e4cc720 is the first version.

| | limit | goal | fd4319f8 | 5ad369d | e4cc720 |
| --- | ---: | ---: | --- | --- | --- |
| worst second's p99, ms | 25 | 6 | **15.4, 12.9, 9.5** | 12.5, 12.4, 11.1 | 157, 135, 58 |
| the same before the split | | | 8.4, 7.1, 7.4 | 10.4, 9.4, 15.4 | |
| worst latency, ms | | | 26, 32, 18 | 37, 19, 33 | 170, 143, 95 |
| median latency, ms | | 1.5 | **2.4, 2.4, 2.6** | 5.2, 4.8, 4.7 | 5.2, 4.2, 3.9 |
| duration of the split, s | | | 0.58, 0.57, 0.60 | 0.57, 0.51, 0.52 | 1.12, 0.91, 0.76 |
| pause in writes, ms | | | 5.1, 7.0, 2.3 | 8.5, 6.1, 8.2 | |
| largest child's share of the load | 0.6 | | 0.55, 0.55, 0.51 | 0.51, 0.51, 0.51 | |
| server cores | | 3 | **6.2, 6.0, 6.2** | 7.6, 7.0, 6.9 | 9.7, 8.7, 8.0 |

The worst second is no better than 5ad369d's, although the median is half. With e4cc720 the load generator was itself up to 150 ms late in the first two runs, which counts against that commit.
[The journal](append-targets.md) says what stands between these figures and the goals.

The plot has [every second](hot-split-seconds.csv) of fd4319f8's three runs.

![Latency through a split of 50,000 topics at 50,000 appends a second](../docs/images/hot-split.svg)

## A split when CPU is short

These workloads ran on one machine. In mixed-traffic, 300 producers write to 24 nodes, and the split comes in a burst. It ran at commit fd4319f8, alternately with 5ad369d.
In overloaded-split the owner is already overloaded, and in self-relief the policy starts the split. Those two had shortened runs, the first at commit eb2c0779 and the second with an earlier build.

| workload | figure | limit | goal | each run | each run of 5ad369d |
| --- | --- | ---: | ---: | --- | --- |
| [mixed-traffic](../workloads/mixed-traffic.yaml) | worst second's p99, ms | 25 | 20 | **377, 26, 119** | 868, 169, 66 |
| | the same before the split | 25 | | **39, 46, 66** | 136, 123, 27 |
| | worst latency, ms | 100 | | **557**, 61, **148** | 1,163, 289, 123 |
| | duration of the split, s | 1 | | 0.91, 0.74, 0.79 | |
| | server cores | | 8 | **15.1, 13.0, 12.7** | 18.1, 17.2, 16.3 |
| [overloaded-split](../workloads/overloaded-split.yaml) | duration of the split, s | 1.5 | | **1.71**, 1.17 | |
| | pause in writes, ms | 50 | | **74**, 35 | |
| | worst latency, ms | 2,500 | 500 | **1,614, 1,147** | |
| [self-relief](../workloads/self-relief.yaml) | worst second's p99, ms | 75 | 40 | **171, 143** | |

## A split among 400 nodes

[kestrel.yaml](../workloads/kestrel.yaml) has 400 nodes, 4,096 partitions, 2 million topics, and 300,000 appends a second from 1,000 producers. It ran on 50 virtual machines of 8 cores, with the load on 37 more.
Their hosts withheld 6 to 8% of the CPU, and a bare round trip took 6 to 7 ms. A build from shortly after commit fc94200 ran before and after dd0c27e, on the same machines.

| | limit | that build | dd0c27e |
| --- | ---: | --- | --- |
| worst second's p99 in the split and the 30 s after it, ms | 100 | **158, 231** | **340** |
| worst latency of any append, ms | 1,000 | **1,024**, 877 | **12,124** |
| the hot topics' median after the split, ms | | 37, 36 | 30 |
| duration of the split, s | 5 | 0.9, 0.8 | 1.6 |
| server cores, of 400 | | 106, 101 | 122 |

- **A host that starves one of the writers' own machines decides the worst second.** On worse machines that gave 2 s in both runs of an earlier build, and under 0.2 s for the other writers. [The journal](where-the-time-goes.md) has every run, and shows where the time went.
- **With twice the hot load** and a three-way split (`kestrel-surge.yaml`), an earlier build had a worst second of **668 ms** against 150, a split of **3.3 s** against 2, and a pause of
  **179 ms** against 75. Since then, only a model of a quarter of the size has been run. It had 142 ms, 0.86 s and 18 ms.
- `kestrel-one-machine.yaml` puts all 400 nodes on 32 cores. On commit 942e6f89 it kept every promise. The restart took 128 s, the split was done 34 s after that, and the longest wait was 170 s.
  It **missed `recovery_s`**, with 194 s against 120. In one run of an earlier build with `--watchers 1` it kept every promise, and its split ended 178 s after the full restart. That missed the same limit, with a longest wait of 219 s,
  on a machine that was saturated before any fault.
- `kestrel-1000.yaml`, with 1,000 nodes, hasn't been run. `thousand-light.yaml` [ran once](control-plane-at-scale.md#a-question-for-many-machines) on 31 virtual machines, with 1,000 nodes and 10 million topics. It kept every promise, and its
  split ended 76 s after the full restart. It **missed `recovery_s`**, with 95 s against 60, and one machine's nodes were the last to return by over 45 s.

## Beside Kafka and Pulsar

[The comparison](../comparison/README.md) moves half of a hot server's topics to another, at 10,000 appends a second on one machine, in all three systems. It has the figures of every run, the settings and the caveats.

## Failovers

How long do writers wait when a process fails? These are unchanged runs of each workload on one machine, against [the stated bounds](../docs/concepts/waits.md#how-long-writers-wait).
Quick-failover ran at commit fd4319f8 and zone-loss at 34504b97, with the machine to themselves. The others ran with an earlier build, side by side on 16 cores each. `workloads/extra/failover-bounds` repeats all but zone-loss.

| workload | fault | bound, ms | worst latency in each run, ms |
| --- | --- | ---: | --- |
| quick-failover | the hot owner freezes | 600 | 451, 487, 395 |
| | it is killed together with the lease holder | 600 | 364, 326, 291 |
| zone-loss | one zone of three is lost in mid-split, with the lease holder | a goal of 3,000 | 1,925, 2,753, 2,441 |
| stalled-coordinator | the lease holder freezes, twice | 250 | 125, 68, 68 |
| two-machines | both ends of a split freeze | 3,000 | 2,146, 2,056, 2,163 |
| | two more machines are killed | 3,000 | 1,704, 1,188, 1,130 |
| stock-clients, through a gateway | the hot owner freezes | 1,000 | 348, 364, 381 |
| | the new owner is killed | 1,000 | 315, 354, 289 |

- Quick-failover **misses its goal of 300 ms**. Timed alternately, 5ad369d had 432, 442 and 430 ms for the freeze, and 399, 375 and 358 for the kill.
- The bounds for [silent machines](silent-machines.md#measured) have been run only on a busy, shared machine.

Stock clients without a gateway wait for their own request timeout when an owner freezes. Each column is one run on a shared and overloaded machine, with the owner frozen for 15 s.

| worst latency, ms | Kafka's defaults | `request.timeout.ms=1000` |
| --- | ---: | ---: |
| frozen owner | 16,777 | 1,188 |
| killed owner | 704 | 623 |

## Faults among 400 nodes

[kestrel-four-failures.yaml](../workloads/kestrel-four-failures.yaml) ran once at commit c7743bb, at full traffic, on machines whose hosts withheld more.

| fault | figure | goal | measured |
| --- | --- | --- | --- |
| the lease holder freezes | p99 | unchanged | within the noise |
| the hot machine freezes | worst second's p99 | a worst latency of 0.8 s | **4.0 s** |
| every process restarts in mid-split | time until the p99 is about 100 ms again | 15 s | **44 s** |
| | topics copied twice | 2,500 | **17,408** |

## Carriers and compaction

These workloads put the hot split's load through other paths. They ran on one machine at commit 9802c976, and stock-hot-split was cut to about 30 s.

| workload | figure | limit | each run |
| --- | --- | ---: | --- |
| [stock-hot-split](../workloads/stock-hot-split.yaml): Kafka's producers write through a carrier, and a group reads the feed | worst second's p99 for writers, ms | 30 | **578, 12,255, 922** |
| | the same for readers | 100 | **594, 12,321, 942** |
| | median latency, ms | | 26, 59, 47 |
| [gateway-failover](../workloads/gateway-failover.yaml): the same through a gateway, with a freeze and a kill | worst latency, ms | 1,000 | **3,867** |
| [compacted-split](../workloads/extra/compacted-split.yaml): the topics are compacted and being rewritten | worst second's p99, ms | 25 | **79** |
| | duration of the split, s | | 0.53 |

With a carrier and a feed the servers use 14 to 16 cores, and 45,000 records a second are [nearly all that one owner can take](feeds.md#runs). The 12,255 and 3,867 ms were backlogs from the cold start.
Gateway-failover's faults cost 676 and 528 ms, and its group never rebalanced. With compaction the servers use 11.5 cores.

## Throughput

One machine serves 500,000 appends a second once the hot partition is split four ways. The goals are a p99 under 25 ms, and 100,000 appends for each core-second of the servers.
Each row is one run of an earlier build, and the last two had a busy host. One shortened run of today's design, which writes sooner, had **35,000** for each core-second.

| records | seconds | p99, ms | worst second's p99, ms | appends per core-second | written to disk, MB/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| 100 bytes (`extra/highest-rate-small.yaml`) | 30 | 19.2 | 63 | **46,000** | 296 |
| the same | 20 | **44** | 140 | **46,500** | 545 |
| hot-split's sizes (`extra/highest-rate.yaml`) | 20 | **75** | 114 | **45,200** | 773 |

With the larger records, the one disk is the limit. [The journal](half-a-million-a-second.md) explains where the CPU goes.

## Consumer groups

[many-groups.yaml](../workloads/many-groups.yaml) is the hot split with 10,000 groups, half of them in the partition that is split. Their members send heartbeats and commits, but read nothing.
[large-group-gateway.yaml](../workloads/extra/large-group-gateway.yaml) has one group of 100 members on 40,000 topics, through a gateway, with a split and a kill. Each ran once on one machine with an earlier build, the second with a busy host.
With the members connected directly, as in [large-group.yaml](../workloads/large-group.yaml), [readers were 2.7 s late](bugs/kb20-large-group-stalls.md) after the split and 2.3 s after the kill, in one run on 25 machines.
No group rebalanced.

| workload | figure | limit | measured |
| --- | --- | ---: | ---: |
| many-groups | worst second's p99, ms | 25 | 15.3 |
| | worst latency, ms | 150 | 49.7 |
| | duration of the split, s | 2 | 0.40 |
| large-group | writers' p99, ms | | 25.9 |
| | readers' p99 beyond the writers', ms | 15 | **20.4** |

## Transactions

[transactions.yaml](../workloads/transactions.yaml) is the hot split beside 1,000 of Kafka's producers, which each commit a transaction over four topics every second. In one run of an earlier build on one machine, none of 76,000 failed.
The worst second's p99 was **26.4 ms** against 25, and the bystanders' p99 rose by a factor of **1.28** against 1.2. [The comparison](../comparison/README.md#transactions) times single transactions beside Kafka's.

## On stock BookKeeper

Everything else on this page uses the built-in engine. The two engines were timed alternately on one machine, in three shortened runs each of an earlier build.
[The journal](stock-bookkeeper.md#the-timings) has the details, and one short pair on real machines, in which the two were level.

| workload | figure | built-in | [BookKeeper](../docs/operating/bookkeeper.md) |
| --- | --- | --- | --- |
| hot-split | worst second's p99 from the split on, ms (limit: 25) | 11.9, 9.2, 9.7 | 11.7, 11.9, 11.5 |
| | the same before the split | **47**, 8.7, 12 | 12, 13, **31** |
| | server cores, with the bookies | 6.9, 6.5, 6.7 | 8.2, 8.4, 7.6 |
| | reading 1.9 million records back, s | 7.1, 5.3, 5.2 | 81, 80, 81 |
| mixed-traffic | worst second's p99 from the split on, ms (limit: 25) | **130, 71, 52** | **125, 266, 107** |
| quick-failover | worst latency with a frozen owner, ms | 565, 516, 541 | 582, 524, 537 |

## Other questions

| question | answer | measured with |
| --- | --- | --- |
| What is a lone writer's latency on a quiet cluster? | The median was 1.7 ms and the p99 6.2 ms, in one run. | an early 0.2.0 |
| How much is written to disk? | Each copy writes 1.56 bytes for a byte of payload at 30,000 appends a second, and [more on quieter nodes](../docs/operating/deploying.md#disks). | an early 0.2.0 |
| Does a tenant far over its quota slow another? | The other's p99 rose 1.27 times at most, against a goal of 1.5, but [its worst second](tenants.md#what-a-neighbour-sees) was **1.8 to 2.6 times** as slow. | 0.2.0 |
| How long does replacing a 10 TB disk take? | About 4 hours with 50 machines, [worked out from short runs](../docs/operating/deploying.md#disks). | 0.2.0 |
| Does a longer history slow a split? | Hardly. With a hundred times the records in each topic, it took 1.15 times as long. | 0.1.0 |
| And more topics? | A partition of 500,000 topics was split in 2.2 s, with a worst latency of 28 ms, in one run. | 0.1.0 |
| What does security cost? | It cost 14% more CPU, and 0.3 ms at the median. | 0.1.0 |
| How fast is one topic replayed? | At 62,000 records a second, in one run, against a goal of 50,000. **The goal may be missed** on the other kind of machine that we used. | 0.1.0 |
| What happens under overload? | With 500,000 appends a second for 4 s and a paused node, latency rose to 2.4 s, and no node used more than 911 MiB. | 0.1.0 |

## Shortened runs shortly before 80a350a

These weren't timed again in time for [the last table](final-timings.md). `stock-split`'s worst second was 29 and 31 ms, against a limit of 20. `large-nodes`' longest wait was 557 ms, against 700. `slow-owner` [has run only on a crowded machine](hop-less.md#slow-owner-to-its-end).
