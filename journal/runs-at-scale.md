# Timed runs on many machines

This is the record of the runs at full size, with their commits. [The performance page](figures-of-many-commits.md#a-split-among-400-nodes) has only the newest figures. The two newest runs
of `kestrel.yaml` come first. The one before them is recorded [with the changes that it tested](cold-destination.md#at-full-size).

Kestrel's full size on real machines: 400 nodes, 4,096 partitions, 2 million topics, 300,000 appends a second from 1,000
producers, and gossip delayed by up to 4 s. Also real power losses, half an hour of random faults, and a million
simulated runs.

No promise was broken in any full-size run that was checked. **The limits on waits are not met yet.** Outside the cutover, the hot topics
now wait about as long as all others, but the cutover's own second had a p99 of 199 and 266 ms against a limit of 100. The journal explains
[relays](relays.md), [what broke earlier](scale.md), and [what a cutover costs at this size](cutover-at-scale.md).

## On the final append path

One machine is saturated by 400 nodes, and has no thousand clients, so it can't answer these questions:

1. Does `kestrel.yaml` meet its limits, and is any healthy node evicted, from the founding to the end of the read-back? That needs 50 machines of 8 cores and 37 of 4, with more disk than 8 GiB.
2. How long do writers wait when the hot machine falls silent at that load (`kestrel-stall-and-loss.yaml`)? It runs on the same machines.
3. With 1,000 nodes (`thousand-light.yaml`), how soon after the last node's return are all partitions served, and what does an idle node cost? That needs 31 of them.

## On the rebuilt append path

Does `kestrel.yaml` meet its limits now that the append path has been rebuilt? **No.** It ran twice, unchanged and with `--watchers 1`, each time on a fresh set of 50 server VMs of 8 cores and 37 load VMs of 4. Both runs kept every promise, and read
back all 58,036,001 appends. The hosts took 1.2 of each server's cores on average, and far more from some, so the two can't be compared with each other or with earlier ones.

| | limit | 3d26cf2d | fd4cf592 |
| --- | ---: | ---: | ---: |
| worst one-second p99 around the split, ms | 100 | **297** | **272** |
| the hot topics' worst second before, during and after the split | | 430, 165, 541 | 189, 116, 346 |
| worst wait, ms | 1,000 | 905 | **13,631** |
| split, s, and its pause, ms | 5 s | 1.7 and 47 | 4.3 and 15 |
| largest child's share | 0.6 | 0.512 | 0.519 |
| other topics' p99, after over before | 1.2 | 0.90 | 0.32 |
| server cores | | 109 | 120 |
| healthy nodes evicted while the cluster was founded, and later | | 5 and 1 | 3 and 0 |

- **In the first run** the hot owner's host took 1.3 to 3.1 cores, and its thread queued for up to twice as long as it ran. The disks of 8 GiB were too small, too: the worst second came just after one of the hot log's filled.
  The last eviction was 3 s into the read-back, and is unexplained.
- **In the second** two hosts took 4.5 of their 8 cores throughout. Threads there queued five times as long as they ran, and the other topics' p99 was 0.2 to 7 s in every second. The report has no waits by node, so that cause is inferred.
  Nothing moves partitions off a machine that is slow but still heard.
- The evictions during the founding were of starting JVMs that owned nothing yet. They cost no wait.

A third run, on the final append path, has no verdict, because the results of one of its 37 load machines were lost. The others read back all their 56 million appends, and no healthy node was evicted.
Its worst second was 96 ms during the split and **4,620 ms** later, and 54 of 120 seconds were over 100 ms. Only these figures were kept, and the cause is unknown.

## This version

These runs were made one after another on the same 50 server VMs of 8 cores, with 37 load VMs of 4 cores. The hosts took up to 2.7 cores from
single machines at first, and waits fell as the hour went on, so **later runs are flattered**. The workloads were unchanged, and each run in the tables read back every
acknowledged append. [The method](#method) is otherwise as below.

A bare C server that only replicates appends was run on the same machines, with ten relays. It couldn't keep up: the hot owner's median wait was over 2 s, and the
other owners' worst second was 1.4 s. So it gives no floor to compare with here.

| `kestrel.yaml`, in the order run | limit | a build with a fault | this version | 0.1.0 | this version |
| --- | ---: | ---: | ---: | ---: | ---: |
| worst one-second p99, ms | 100 | **950** | **266** | **455** | **199** |
| the same before the split | | 999 | 67 | 1,327 | 44 |
| a typical second's p99, before and after | | 582 and 86 | 47 and 52 | 194 and 117 | 25 and 44 |
| the same on the other topics | | 68 | 54 | 47 | 42 |
| worst wait, ms | 1,000 | **1,188** | 358 | **1,827** | 688 |
| split, s | 5 | **5.03** | 1.4 | 3.3 | 0.8 |
| its pause, ms | | 370 | 18 | 41 | 9 |
| server cores | | 102 | 98 | 81 | 95 |
| healthy nodes evicted | | 1 | 0 | 0 | 1 |

- **The worst second is the cutover's**, when a node that has been nearly idle takes over 22,000 appends a second.
- **This version uses about a fifth more CPU** than 0.1.0. Relays account for some of that, and we haven't found the rest.
- **Both evictions were of the hot owner**, in the first seconds of the warm-up, when it was silent for a second.
- The faulty build never turned its relays on. One more run of it is missing, because we stopped its servers before the read-back had ended.
- On another, slower set of machines, shortened runs of earlier builds had worst seconds of 1,081 and 664 ms, and 1,139 ms without relays. The second lacks one
  load machine of 29, which ran out of sockets. There 0.1.0 fell 16 s behind, and its split took 19 s.

Each of the following was run once, with the same build as the first run of this version above.

| | goal | measured |
| --- | --- | --- |
| **`kestrel-surge.yaml`:** worst one-second p99 | 150 ms | **668 ms**, and 471 before the split. From 5 s after the command it was about 60 |
| its split and pause | 2 s and 75 ms | **3.3 s and 179 ms** |
| **`kestrel-stall-and-loss.yaml`:** the coordinator is frozen for 8 s | unseen | one second had a p99 of **385 ms**, and the others 34 to 49 |
| the hot machine falls silent in mid-copy: worst wait | 1.5 s | **2.7 s**. Its node was evicted after 0.5 s, and the partition adopted 0.9 s later |
| the other topics are back to normal after | 3 s | 3 s |
| **`kestrel-power-loss.yaml`:** worst wait, with a quarter of the machines cut off for 23 s | | 65 s |
| waits are normal after the cut healed | 25 s | **not within the 33 s of traffic that were left**. The backlog took about 45 s |
| topics copied twice | 2,500 | 0: the split resumed, and was completed |

`kestrel-1000.yaml` hasn't been run. The rest of this page is about 0.1.0.

## Method

The machines were virtual, with AMD EPYC cores and 4 GiB for each core. The servers had 400 cores in all, as 50 machines of
8. The 5 store members and 3 coordinators ran beside nodes. The load came from 29 more machines of 4 cores. Security was
off. Clocks were set before each run, and were within 16 ms of one machine's after it.

**All traffic went through tunnels that use the machines' own cores**, so it cost far more than on a real network. On
the hot owner's machine they took 2.5 cores, and the hot node about one.

**Each set of machines differed.** The same work took about 60 cores on some and 86 to 99 on others, and hosts took up to 2.7
cores from single machines. So compare figures within a set, not with the history.

    # on each machine, with its own index; again, unchanged, after a power loss
    ./cleave lab part workloads/kestrel.yaml --hosts $HOSTS --load-hosts 29 --index $I --dir /srv/run --start-at $T
    # on the gathered results
    ./cleave lab check workloads/kestrel.yaml gathered/ --report kestrel.json

The lab gives such machines G1 and a `log.linger` of 20 ms. Everything else was at its default, including the 1 s after
which a silent node is evicted. Start the parts 45 s or more before `--start-at`: 400 cold JVMs saturate the machines while
they compile. A load machine needs about 15,000 sockets. Use a number of them that shares no factor with 50, or the tailed
topics fall to a few. Power losses dropped unsynced writes, and spared the load machines, so no acknowledgement is missing
from the record.

Each column is a single run, and no run is left out. A commit named below is the nearest one in the history: most builds
were measured just before they were merged.

## The last runs of 0.1.0

Each set ran `kestrel.yaml` and then `kestrel-stall-and-loss.yaml`, both unchanged. In the second, the coordinator is frozen for 8 s
in mid-copy, and later the hot partition's machine falls silent for good.

| | limit | set A, `f022cba` | set B, `9907928` |
| --- | --- | --- | --- |
| **the split:** appends checked and read back | all | 52,613,216, of 27 load machines in 29 | all 58,036,001 |
| `worst_second_p99_ms` | 100 | 94 | **154** |
| the same before the split | | 103 | 205 |
| a typical second's, before and after | | 55 and 35 | 125 and 65 |
| `worst_wait_ms` | 1,000 | 291 | 328 |
| `split_s` | 5 | 2.4 | 3.6 |
| `largest_child_share` | 0.6 | 0.52 | 0.501 |
| `bystander_p99_ratio` | 1.2 | not worked out | 0.88 |
| cores used by the server processes, of 400 | | about 65 | 86 |
| healthy nodes evicted, in the read-back too | | 0 | 2, as they started |
| **the failures:** appends checked and read back | all | 55,853,473, of 28 load machines | all 58,036,001 |
| frozen coordinator: worst second's p99 | | 83 | 270 |
| the same before the split | | 180 | 291 |
| lost machine: the hot partition was adopted after, s | | 1.7 | 2.0 |
| lost machine: `worst_wait_ms` | 3,000 | 2,671 | **5,472** |
| `split_s`, paced to 25 | | 33 | 38 |
| healthy nodes evicted | | 0 | 0 |

- **Set A's runs are incomplete, by our mistake.** The first load machine's results weren't fetched from either, and in the first run
  the servers were stopped while another was still reading the busiest topic back. So `lab check` gave no verdict, and the table's
  history and the comparison of owners across machines went unchecked. The figures are merged from the other machines' own
  checks, which found nothing. Leave the servers a minute for the read-back.
- **On set B the hot topics were over the limit before the split began.** The split halved their waits.
- **Set B's 5.5 s was not the failover**, which cost about 2.6 s. The heir was still a second behind when its split was cut over,
  and [clients went to the destination too early](hand-over.md#clients-that-came-too-early). The final code no longer sends
  them, but hasn't been run at this size.
- On set A the heir's waits rose again to 1.4 s for a while, as its host took over two cores from it.

Two runs on five machines tested the bookies' new storage against real power loss, at `8d55400`: one loss near the end of a copy, and
three within 23 s. Each read back all its 1,550,000 acknowledged appends. The first recovered in 8.8 s, and the second's traffic
ended too soon to tell. Power loss at full size was last run on the old storage.

**No full-size run has the [direct writes](page-cache.md).** With them, at `4e8fd54`, five machines lost power twice in 17 s, read
back all 1,550,000 acknowledged appends, and recovered in 5.4 s. Those machines keep a direct write even without its sync, so the sync
itself went untested. Two runs at a tenth of the size kept every promise, but were too short
to say anything about waits.

Everything below, down to the soak, is from older commits, with BookKeeper's own storage.

## The split, earlier: `kestrel.yaml`

| | limit | started late | second run | an old commit | latest, with an option |
| --- | --- | --- | --- | --- | --- |
| commit | | a81986b | a81986b | 8cd6397 | 7368fa8 |
| checker | `ok` | `ok` | `ok` | `ok` | `ok` |
| `worst_second_p99_ms` | 100 | **631** | **569** | **549** | **159** |
| `worst_wait_ms` | 1,000 | **11,600** | 717 | 754 | 709 |
| `split_s` | 5 | **11.0** | **6.0** | 3.4 | 3.6 |
| `splits_aborted` | 0 | 0 | 0 | 0 | 0 |
| `largest_child_share` | 0.6 | 0.502 | 0.502 | 0.501 | 0.501 |
| `bystander_p99_ratio` | 1.2 | 0.31 | 1.10 | 1.08 | 1.09 |
| `before_p99_ms` | | 11,403 | 426 | 139 | 214 |
| the median second's p99 on the hot topics, before the split | | 2,458 | 131 | 80 | 110 |
| the same in the last minute | | 72 | 102 | 99 | 68 |
| the pause at the hand-over, ms | | 183 | 88 | 30 | 71 |
| `tail_p99_ms` | | 7,209 | 252 | 163 | 140 |
| cores used by the server processes, of 400 | | 94 | 91 | 99 | 91 |
| cores busy on their machines, with tunnels and disks | | 167 | 165 | 186 | 164 |
| `node_rss_mib` | | 1,399 | 1,387 | 1,372 | 1,407 |

**Every run was over 100 ms before its split began.** The hot owner's machine had little room left for its traffic.

- **Started late.** The parts got only 17 s, on machines that had just booted. The topics' history took until half-way
  through the warm-up, and the hot owner was still working off that backlog 28 s after the clock had started.
- **The second run and the old commit** had their worst seconds on the destination, just after it took over 22,000
  appends a second. The old commit was run to tell slower machines from slower code. On 15 of its quiet machines the nodes
  had today's JVM options, and those machines used about a tenth less CPU.
- **The latest** has the larger chunks that shorten a copy from a slow source. It also had `-XX:ThreadPriorityPolicy=1`,
  which **isn't the default**, and without which the compilers' low priority has no effect. Its hand-over was no worse than
  the seconds before it. But at least 17 healthy nodes were evicted while the cold cluster wrote the topics' history, against
  none to two in the other runs. This workload wasn't run at that commit without the option.

The longest wait of the latest run was on quiet topics. One machine's connections to 11 of the load machines stalled for
up to 0.7 s, with 88 TCP timeouts in that second and no stall of its cores or disk.

Reading everything back at full speed, after the traffic, got up to three healthy nodes evicted in four of the seven runs.
That cost no append.

## Failures at full size

### A frozen coordinator, then a lost machine: `kestrel-stall-and-loss.yaml`

The copy is paced to last 25 s. The coordinator is frozen for 8 s early in it. At its eighteenth second, the hot
partition's own machine falls silent for good, with all its 8 nodes. Both runs kept every promise, and completed the split.

| | limit | a81986b | after the fixes, 7368fa8 |
| --- | --- | --- | --- |
| frozen coordinator: worst second's p99 on the hot topics | | 136 ms | 102 ms |
| the same before the split | | 141 ms | 111 ms |
| frozen coordinator: longest wait of any append | | 195 ms | 324 ms |
| a successor held the lease after | | 5.5 s | 5.2 s |
| lost machine: `worst_wait_ms` | 3,000 | **8,061** | **4,588** |
| cores busy on each other machine, of 8, in the second after | | 6.9 | 5.0 |
| closing the hot log took | | 1.8 s | 0.7 s |
| the hot partition was adopted after | | 3.3 s | 2.1 s |
| other topics' worst second's p99 | | 2,703 ms | 1,057 ms |
| healthy nodes evicted meanwhile | | 1 | 0 |
| `recovery_s` | | **not reached** in the 56 s that were left | 16.6 |
| `split_s` | | 79 | 35 |
| `topics_copied_twice` | | 1,586 | 0 |

In both, the woken coordinator's next write and message were refused. What is left of the wait is backlog: the heir gets a
load that nearly fills a machine, and two seconds of it on top. It caught up as the split took half of that away.

### Power loss everywhere: `extra/kestrel-power-loss-long.yaml`

This is `kestrel-power-loss.yaml` with 100 s more traffic and the same limits. The original ends 33 s after the cut heals,
too soon to see a recovery that may take 120 s, and it wasn't run again.

All 50 server machines lose power with 60% copied, and are started again within 4 s. For the next 23 s, 13 of them can't
reach the store's five machines at all. One run, at 7368fa8:

| | limit | measured |
| --- | --- | --- |
| promises | kept | kept, over 88,056,001 appends |
| the split | done | done, in 98 s |
| `topics_copied_twice` | 2,500 | 0 |
| `recovery_s`, from when the cut healed | 120 | 76 |
| all 400 nodes back, after the restart | | 19 s |
| every partition adopted, after the restart | | 60 s |
| `worst_wait_ms` | | 67,109 |
| most appends acknowledged in a second | | 1,218,112 |
| records that live readers missed | | 0 |

Most of that minute went on closing 400 logs, on machines saturated by compiling and by the clients' 40 million refused
attempts. A power loss drops log lines, so `topics_copied_twice` may be too low.

## Power loss on a few machines: `power-loss.yaml`

Five machines of 4 cores with 10 nodes, and one more for the load, at 20,000 appends a second. The warm-up was lengthened
from 10 s to 60, so that the bookies were writing over their old journal files. All five lose power at once in mid-copy, and
are started again within 2 s. Each run, at a81986b, read back all of its 2,550,000 acknowledged appends and completed its
split, and no bookie found its journal damaged.

| | limit | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| power lost, into the copy of 12.5 s | | 3 s | 7 s | 10 s |
| bookies that were writing a reused file shortly before, of 10 | | 9 | 8 | 9 |
| `recovery_s` | 20 | 9.7 | 9.1 | 9.0 |
| `worst_wait_ms` | | 11,796 | 10,682 | 10,945 |
| `topics_copied_twice` | 2,500 | 0 | 100 | 266 |

## Earlier runs

These were on faster machines, before failover, the backlog's recovery and the journal's files were changed. All read back
every acknowledged append.

| `kestrel.yaml` | commit | `worst_second_p99_ms` | `worst_wait_ms` | `split_s` | server cores |
| --- | --- | --- | --- | --- | --- |
| 100 machines of 4 cores, with ZGC | f284210 | **283** | **1,475** | 4.3 | 52 |
| 50 of 8 | 8cd6397 | 69 | **1,204** | 2.0 | 58 |
| 50 of 8, again | 8cd6397 | **240** | **1,253** | 2.3 | 56 |

- The workload asks for 100 machines, but on 4 cores the hot owner's machine was 98% busy before the split began. One more
  run on those was void: a tunnel stayed down throughout.
- The waits of just over 1 s were most likely [the network's](scale.md#the-waits-of-just-over-a-second).
- **The checker objected once**, in the first run on 50 machines. One load machine had an append acknowledged by the old
  owner that it sent 117 ms after another had heard from the new one. The checker assumes that clocks agree within 100 ms,
  and those two were 144 ms apart. With the measured offsets taken out, the old owner's last append was sent 14 ms *before*
  the new owner's first answer, as it should be.
- On 100 machines, losing the hot one cost a wait of **10.9 s**, and recovery wasn't reached in 55 s (8cd6397). Two power
  losses cost 102 s (09b0332) and 42 s (f929b9c), and the traffic ended before either had recovered.
- Three power losses on five machines recovered in 4.1, 7.1 and 5.0 s (645d4d9, 724d332).

## Half an hour of random faults: `soak.yaml`

    ./cleave lab run workloads/soak.yaml --report lab-runs/soak.json

`workloads/soak.py` draws it from a seed: a split every 5 s, 37 aborts, 53 pauses, 60 cuts, 59 kills of which 12 come back
with an old or empty disk, and 4 restarts of everything. It ran with 8 nodes on one machine of 8 cores.

| | commit 645d4d9 | commit 9a30d3e |
| --- | --- | --- |
| promises, over 7,349,050 acknowledged appends | kept | kept |
| appends unanswered, events not fired, splits left open | 0 | 0 |
| splits done, and aborted | 298, 26 | 301, 29 |
| evictions | 132 | 132 |
| `worst_wait_ms`, in a restart with a quarter of the nodes cut off for 15 s | 18,743 | 19,792 |
| `recovery_s` | 13.6 | 14.2 |

The simulator's [million seeds](simulator.md#long-runs) all passed, at commit 645d4d9.

## What would break first at 1,000 nodes, 16,384 partitions and 10 million topics

This is reasoned from the runs above. Nothing that large was run.

1. **A full restart.** It is the slowest thing at 400 nodes: 60 s until every partition was adopted, and 27 s earlier, on
   faster machines. One coordinator closes every log, 64 at a time, from a machine that is as saturated as the rest. One
   thread does all its network work, and each commit is announced to every node, so that work grows sixfold. The backlog
   grows with the outage, and the 120 s allowed for recovery would be passed. The coordinator needs a machine of its own,
   and announcements should be merged.
2. **Everybody reacting at once.** A cutover makes every node fetch the new ring in the same instant, nearly all from the
   coordinator, and a silent node makes every client open about four connections. A lost machine still costs every other one
   about 0.6 cores, just when heirs need them. With 2.5 times the machines, it also happens 2.5 times as often.
3. **False evictions.** On a saturated machine a collection of 20 MB took up to 0.6 s, which is most of the timeout. Each
   eviction is safe, and costs that node's topics a second or so. A machine that has been late now gets half a timeout more,
   and the latest four runs had none in their read-backs, but two in a cold start. `node.timeout` trades this against
   failover time.
4. **Connections.** Every producer talks to every node. With producers growing in step, that is 2.5 million sockets
   instead of 400,000, and nearly every append is a request of its own. That is why the servers do only 3,300 appends a
   core-second here, and did 5,200 to 5,800 on the faster machines. A node accepts 8,192 connections, so there is a hard
   stop near 8,000 clients.
5. **Rebalancing.** The power loss was followed by 89 moves to even out the nodes. They go at one a second with 400 nodes,
   and would at one in 2.5 s, so the cluster would stay uneven for many minutes.

Topics are not the limit: 10 million are 10,000 to a node, and the hot node's 55,000 lived in under 240 MiB of heap. Nor
are table writes or rumours, which stay under 100 bytes for one partition of 65,536 (`TableFollowerTest`), and which reach
1,000 nodes in one hop more than 400. The simulator has at most 6 nodes, so it vouches for the protocol and not for any
of these costs. And at any size, one hot partition is bounded by its owner's machine until it is split, and its heir
catches up only as fast as that machine has room to spare.
