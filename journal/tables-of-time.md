# How a report says where the time went

At full size the main job's worst second was 13.6 s, and the report couldn't say why. [Independent testing](where-the-time-goes.md) needed probes that took about 6 cores.
Every report now has [those tables](../docs/internals/lab.md#where-the-time-went).

## Dividing a wait

The client's stages are exact, since the history has every attempt. For the servers' stages there were three ways.

| option | verdict |
| --- | --- |
| Each answer carries its own stages. | It is exact, but adds bytes and clock reads to every append, and stock clients wouldn't pass them on. Not built. |
| Scrape every node's metrics each second. | A node that nobody scrapes loads none of Prometheus's client, so this would change the CPU and memory that the lab reports. Not built. |
| **Ask the lease holder once a second.** | Chosen. It has each node's means from the heartbeats. |

Means hide a stage's own tail. An append that sat in the socket of a stopped process shows under `network`, and only the table of what the slowest went through names the machine.

A load machine may send back two megabytes, and a sum for each second, owner and size of wait would be far more. So it keeps 128 random appends for each size of wait, at four sizes to a doubling.
Places are ranked by their share of the slowest 1% less their share of all appends. By the first alone, the hot owner would always lead.

## Wrong guesses

- Servers that are too old to tell first showed stages of 0 ms, which reads as a measurement. They are blank now.
- The checker's scripted histories weren't legal tables, so the first test of a failover's phases found none.

## What measuring costs the servers

The aim was under 2% of their CPU, and **it is met: 0.5 to 0.8%**. Every server was profiled for 18 s, a split included, on an idle machine of 32 cores. The workloads had their full rates and sizes, and were cut to 22 s.
Time in the kernel counts for the code that called it. The build was 80a350aa8 with a few later changes.

    ASYNC_PROFILER=.../libasyncProfiler.so workloads/extra/measure workloads/hot-split.yaml --set duration=22s at=14s --profile-between 1 19

| share of all samples | `hot-split` | `lone-writers` | the same through relays |
| --- | ---: | ---: | ---: |
| samples | 64,490 | 66,089 | 87,591 |
| **measuring, reporting and judging waits** | **0.75%** | **0.67%** | **0.53%** |
| every other reading of the clock, for whatever purpose | 0.59% | 0.71% | 0.81% |
| all other work on heartbeats | 0.23% | 0.24% | 0.17% |
| those three together, as an upper bound | 1.57% | 1.62% | 1.51% |
| counting and sampling load, which is for choosing cuts and moves | 0.49% | 1.14% | 0.94% |

The method misses the wake-ups of a stalled node's close looks, and the collector's share. Two small runs on a crowded machine had 1.0 and 1.2% in the first row, and about 2.1% with the clock and the heartbeats.
Earlier flight recordings gave 1.7 and 2.4%, but of Java code alone, which leaves out the kernel, the compilers and the collector.

One of the small profiles was also searched, and showed no cheap cut in the append path. The largest avoidable part was the load sample's tree, at about 1% of a quiet cluster, and it was left alone.

Timing couldn't settle it. At 40,000 appends a second on an idle machine, after 22 s of warm-up, `dd0c27e` used 4.92, 5.47 and 4.87 cores, and `7792615f` used 5.45, 5.35 and 5.43.
The median is 10% higher but within the old range, and that commit has many other changes.

## Figures once Cleave moves load by itself

| figure | what changed, and why |
| --- | --- |
| `splits_done`, `splits_aborted` | They still count Cleave's own splits, as the public workloads need. So `splits_unasked` and `splits_refused` stand beside them, and those that answer the read-back are left out. |
| `split_pause_ms` | It now counts relief's moves too. |
| `largest_child_share` | It leaves out splits from before the warm-up, which were cut for the load of writing the topics' history. |
| `topics_copied_twice` | It counts what a node sent twice, so a paced split, which reads a log, has 0 whatever happens. `topics_read_twice` shows what was repeated. |
| `recovery_s` | It read 0 for a restart that took 49 s. The cluster had been behind, so appends from before the fault waited through it, and twice their 46 s passed for normal. Such seconds no longer count as "before". |

At full size three starved load machines had 76% of the late hot appends. The table without slow load machines tells those apart by their ordinary appends. It has a unit test, and hasn't been compared with that run's own analysis.
