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

The aim was under 2% of their CPU. Four nodes took 6,000 appends a second from 100 writers, through relays, with a flight recording of 40 s. Of 4,883 samples of the nodes' and the coordinator's Java code, 84 lay in
the classes that measure, report and judge stages. That is **1.7%**, in one run, and 24 of those samples are in histograms that `dd0c27e` had already. The kernel's time isn't among the samples, so the share of all CPU is lower.
The method misses further wake-ups and packets.

Timing couldn't settle it. At 40,000 appends a second on an idle machine, after 22 s of warm-up, `dd0c27e` used 4.92, 5.47 and 4.87 cores, and `7792615f` used 5.45, 5.35 and 5.43.
The median is 10% higher but within the old range, and that commit has many other changes. It needs longer runs.

## Figures once Cleave moves load by itself

| figure | what changed, and why |
| --- | --- |
| `splits_done`, `splits_aborted` | They still count Cleave's own splits, as the public workloads need. So `splits_unasked` and `splits_refused` stand beside them, and those that answer the read-back are left out. |
| `split_pause_ms` | It now counts relief's moves too. |
| `largest_child_share` | It leaves out splits from before the warm-up, which were cut for the load of writing the topics' history. |
| `topics_copied_twice` | It counts what a node sent twice, so a paced split, which reads a log, has 0 whatever happens. `topics_read_twice` shows what was repeated. |
| `recovery_s` | It read 0 for a restart that took 49 s. The cluster had been behind, so appends from before the fault waited through it, and twice their 46 s passed for normal. Such seconds no longer count as "before". |

At full size three starved load machines had 76% of the late hot appends. The table without slow load machines tells those apart by their ordinary appends. It has a unit test, and hasn't been compared with that run's own analysis.
