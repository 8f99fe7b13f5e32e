# Figures that the performance page once had

These passages stood on [the performance page](../docs/performance.md) at commit 78197fce, until newer runs replaced them.

These are three full-length runs of commit 4e60c91e, timed alternately with commit 5ad369d.

| | limit | each run | each run of 5ad369d |
| --- | ---: | --- | --- |
| worst second's p99, ms | 25 | 10.3, 10.4, 8.2 | 12.8, 10.6, 10.4 |
| median latency, ms | | 2.7, 2.5, 2.4 | 4.9, 4.6, 4.3 |
| pause in writes, ms | | 4.8, 4.4, 2.8 | 9.8, 8.6, 8.8 |
| server cores | | 6.2, 5.5, 5.7 | 6.6, 6.5, 5.8 |

These workloads ran on one machine. Overloaded-split ran at commit 4e60c91e and was cut short, and the others ran unchanged with an earlier build. In mixed-traffic, 300 producers write to 24 nodes, and the split comes in a burst. In overloaded-split the owner is already
overloaded, and in self-relief the policy starts the split.

| workload | figure | limit | each run |
| --- | --- | ---: | --- |
| [mixed-traffic](../workloads/mixed-traffic.yaml) | worst second's p99, ms | 25 | **62** |
| | the same before the split | 25 | **27** |
| | worst latency, ms | 100 | **170** |
| | duration of the split, s | 1 | 0.59 |
| [overloaded-split](../workloads/overloaded-split.yaml) | duration of the split, s | 1.5 | **1.77** |
| | worst latency, ms | 2,500 | 1,835 |
| [self-relief](../workloads/self-relief.yaml) | worst second's p99, ms | 75 | **279, 81, 167** |
| | worst latency, ms | 250 | **365**, 128, **274** |

- **Mixed-traffic** misses in the split's second because all 24 nodes fetch the new ring at once, and [that takes more CPU than the machine has left](lone-appends.md#the-cause-that-remains).
  The first second of a later burst was as slow.
- **Self-relief has become worse, and we don't know why.** An earlier build met its limits on another machine, with worst seconds of 64 and 59 ms.
  Polling isn't the cause: in shortened runs the worst second was 90 to 385 ms with it, and 162 to 232 without.
- Version 0.1.0 took 18 s for the overloaded split.

Half of a hot server's topics move to another, at 10,000 appends a second on one machine. These are medians of three runs.
[The comparison](../comparison/README.md) has every run, the settings and the caveats.

| system and move | client | topics | worst second's p99 | worst latency | done after | the same p99 before the command | server cores |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Kafka, election | Kafka's | 5,000 | 2,555 ms | 2,710 ms | 2.4 s | 66 ms | 19.6 |
| Kafka, reassignment | Kafka's | 5,000 | 2,802 ms | 2,893 ms | 6.8 s | 130 ms | 19.5 |
| **Cleave**, split | Kafka's | 5,000 | **119 ms** | **171 ms** | 0.32 s | 11.3 ms | 1.8 |
| **Cleave**, split | Kafka's, through a gateway | 5,000 | **41 ms** | **50 ms** | 0.31 s | 17.3 ms | 1.9 |
| Pulsar, transfer | Pulsar's | 50,000 | 12,577 ms | 12,803 ms | 14.4 s | 2.7 ms | 14.3 |
| **Cleave**, split | Cleave's | 50,000 | **15 ms** | **32 ms** | 0.35 s | 8.9 ms | 1.9 |

Kafka's preferred-leader election copies nothing, so it is the closest rival. While nothing moves, Pulsar is the fastest. Cleave's rows are from a build before polling,
and weren't timed again after [the hot split](figures-of-many-commits.md#the-hot-split) became slower.

How long do writers wait when a process fails? These are three unchanged runs of each workload on one machine, against [the stated bounds](../docs/concepts/waits.md#how-long-writers-wait).
Quick-failover had the machine to itself, and the others ran side by side on 16 cores each. `workloads/extra/failover-bounds` repeats them.

| workload | fault | bound, ms | worst latency in each run, ms |
| --- | --- | ---: | --- |
| quick-failover | the hot owner freezes | 600 | 395, 377, **700** |
| | it is killed together with the lease holder | 600 | 367, 338, **868** |
| stalled-coordinator | the lease holder freezes, twice | 250 | 125, 68, 68 |
| two-machines | both ends of a split freeze | 3,000 | 2,146, 2,056, 2,163 |
| | two more machines are killed | 3,000 | 1,704, 1,188, 1,130 |
| stock-clients, through a gateway | the hot owner freezes | 1,000 | 348, 364, 381 |
| | the new owner is killed | 1,000 | 315, 354, 289 |

- In quick-failover's third run the machine's host was very busy, and the worst second's p99 was 67 ms before any fault.
- **Stock-clients missed its limit for the split in all three runs.** Its worst second's p99 was **35, 51 and 100 ms**, against 30. We don't know how much of that came from
  sharing the machine. No append failed, and its group never rebalanced.
- No healthy node was evicted in these twelve runs.
- The bounds for [silent machines](silent-machines.md#measured) have been run only on a busy, shared machine.

## A split among 400 nodes, before dd0c27e

[kestrel.yaml](../workloads/kestrel.yaml) has 400 nodes, 4,096 partitions, 2 million topics, and 300,000 appends a second from 1,000 producers. It has two complete runs,
unchanged, on 50 virtual machines of 8 cores, with the load on 37 more. The nodes had [the options for one core each](../docs/operating/deploying.md#cores). All traffic went through
tunnels that use the machines' own cores. Both runs read back all 58,036,001 appends.

| | limit | commit 3d26cf2d | commit fd4cf592 |
| --- | ---: | ---: | ---: |
| worst second's p99 from the split on, ms | 100 | **297** | **272** |
| worst latency, ms | 1,000 | 905 | **13,631** |
| duration of the split, s | 5 | 1.7 | 4.3 |
| pause in writes, ms | | 47 | 15 |
| largest child's share of the load | 0.6 | 0.512 | 0.519 |
| other topics' p99, after over before | 1.2 | 0.90 | 0.32 |
| server cores, of 400 | | 109 | 120 |
| healthy nodes evicted, before or after the traffic | | 6 | 3 |

- The hosts took 1.2 of each machine's cores on average, and 4.5 from two machines of the second run. That probably caused its worst latency, since that version moved no partitions off a machine that was slow but still heard.
  [The journal](runs-at-scale.md#on-the-rebuilt-append-path) has the details.
- **A later run was worse, and has no verdict,** since one load machine's results were lost. The others read back all their 56 million appends. Its worst second was 96 ms during the split and **4,620 ms** afterwards, and 54 of its 120 seconds were over the limit.
## Faults among 400 nodes, before dd0c27e

Each workload ran once at full size, with an earlier build than the split above.

| workload | figure | goal | measured |
| --- | --- | --- | --- |
| `kestrel-stall-and-loss.yaml` | p99 while the coordinator is frozen for 8 s | unchanged | **385 ms** in one second, and 34 to 49 in the others |
| | worst latency when the hot machine falls silent in mid-copy | 1.5 s | **2.7 s** |
| | time until the other topics are back to normal | 3 s | 3 s |
| `kestrel-power-loss.yaml` | worst latency, when all machines lose power and a quarter are then cut off for 23 s | | 65 s |
| | time from the end of the cut until latency is normal | 25 s | **not within the 33 s of traffic that were left** |
| | topics copied twice by the interrupted split | 2,500 | 0 |

Since then, only models of a quarter of the size have been run. There a frozen hot machine cost **2.25 s** in [the latest run](hot-machine-loss.md).
[The journal](full-restart.md#the-backlog-on-real-machines) has the model of a full restart.
