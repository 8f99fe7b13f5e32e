# Where the time goes

This file gets a table for the main job at full size before each round of speed work, and after each big change. The newest comes first.

## The round's last code

**The question.** What are the main job's figures on the last code, in three runs that alternate with dd0c27e's on the same machines? And those of the four failures, the ramp and a thousand nodes?

The build was 730f469, with default settings, on 2027-01-10. The columns are in the order of the runs. A bare round trip took 3.2 to 3.9 ms, and over 10 to 15 ms a tenth of the time.

| `kestrel.yaml` | limit | dd0c27e | first | dd0c27e | second | dd0c27e | third |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| **worst second's p99 in the window, ms** | the target is 100 | **885** | **75** | **483** | **129** | **13,304** | **140** |
| the same without the load machines that were slow in that second | | | 68 | | 69 | | 136 |
| the same in the split's own seconds | | | 69 | 185 | 91 | 13,304 | 80 |
| seconds of the window over 100 ms | 0 | | 0 | | 3 | | 2 |
| worst second's p99 after the split, to the end of the run, ms | | | 261 | | 485 | | 1,081 |
| hot appends: typical, and the mean of the slowest 1%, ms | 7 to 8.5 | | 14 and 106 | | 12 and 130 | | 14 and 239 |
| all appends' median, ms | 7 to 8.5 | 19 | 12 | 21 | 10 | 21 | 11 |
| the longest wait, s | the target is 1 | 4.6 | 2.7 | 5.4 | 1.3 | 18.7 | 2.5 |
| the split from its command, s | 0.15 | 1.9 | 1.2 | 1.1 | 2.9 | 13.2 | 1.7 |
| the servers' cores | 19 | 111 | 64 | 116 | 64 | 114 | 63 |
| cores that the hosts withheld, of 548 | | | 79 | | 63 | | 66 |
| moves | | | 410 | 56 | 163 | 0 | 220 |
| healthy nodes evicted | 0 | 2 | 0 | 3 | 0 | 0 | 0 |

**One run of three met the target, and none met the limit on the longest wait.** Cleave had divided the hot range into four in the warm-up, so the operator split a quarter of what dd0c27e split. dd0c27e's last run is as bad as the one that began this round.

**The first run has no clean verdict.** Its checker reports one unreadable topic, the busiest of the run, with 457,000 of about 1.3 million records unread. We let the servers stay for only 40 s after the traffic.
That topic's load machine had needed 30 s in earlier runs, and this time all of them took about 12 s longer. So the read was very probably just cut off, but its record is gone. The later runs had 60 s. All others kept every promise.

| the third run's split; seconds from the command until | half | 90% | the last |
| --- | ---: | ---: | ---: |
| the intent is committed, which includes the lab's listing of the partitions | | | 1.27 |
| the cutover is committed | | | 1.39 |
| the child is adopted | | | 1.51 |
| clients have the new ring | 1.7 | 3.7 | 28 |
| nodes report it, through gossip that the workload delays | 2.6 | 5.1 | 5.7 |

**Up to the 90%.** Of that run's 63 cores, bookies took 12, the port 12, the nodes' threads 12, compilers 7, peers 4 and readers' requests 3. Tunnels and the kernel took 96, disks were waited for on 8, and 286 were idle.
A typical hot append spent 6.2 of its 14 ms on the network, 5.6 in the log write and its sync, and 1.4 in the owner's queue. That is about twice the limit.

**Why the last were last.** The slowest 1% of that run's hot appends spent 142 of their 239 ms on the network and 70 in their client, but only 15 in the owner's queue and its log. Three load machines sent 58% of the slowest appends.
The slowest bare round trip took 700 ms.

**What is in the way.** One load machine has 2.7% of the appends, and one piece a quarter of the hot ones. So a stall of a few hundred milliseconds on any of about forty machines decides a second's p99, and Cleave can't move a client.
The second run's miss came from load machines alone. The third's didn't.

### Two runs just before

62df292 lacked one rule. It ran twice on the same servers, and both runs kept every promise.

| | worst second's p99, ms | without slow load machines | the longest wait, s | dd0c27e just afterwards |
| --- | ---: | ---: | ---: | ---: |
| with the first load machines | **2,540** | 70 | 7.9 | **950** |
| with four of them exchanged | **295** | 295 | 6.3 | 885, as above |

**The first was worse than dd0c27e's.** One load machine sent 92% of the slowest appends, and its host withheld 73% of its busy time. We then exchanged the four load machines from which over 40% was withheld, for both builds, and kept all servers.

In the second, the worst seconds were the split's own. Its child went to a node that had been emptied as slow until 35 s earlier, and so was the lightest of all. Such a node now counts as slow for a piece while its record is bad and it owns nothing (`EmptiedMachineTest`).
That this choice caused the waits is inferred, and three runs are too few to give the rule's own gain.

### The four failures

`kestrel-four-failures.yaml` ran once on 730f469, and kept every promise. Its `recovery_s` was **25.1** (the target is 15), its longest wait 19.7 s, and no topic was copied twice, though 4,190 were read twice. The frozen machine cost writers up to **1.3 s** (0.8).

| seconds from the fault until | half | 90% | the last |
| --- | ---: | ---: | ---: |
| the frozen machine's nodes are evicted | 0.46 | 0.46 | 0.46 |
| their heirs are named | 0.70 | 0.77 | 0.77 |
| their partitions are adopted | 0.95 | 0.95 | 1.01 |
| restarted nodes have joined, after 2 s of being down | 8.7 | 8.7 | 12.9 |
| their logs are closed | 11.7 | 13.6 | 13.6 |
| their partitions are adopted | 12.4 | 14.0 | 16.1 |

So nine tenths were served 12 s after the processes' start, and the other 13 s went on the last tenth, the backlog and seconds that stayed over the limit. The compilers took 32 cores on average over the whole run, against 7 without a restart.

### The ramp

`kestrel-ramp-50.yaml` ran once on 730f469, up to 1.2 million appends a second, and kept every promise. Its longest wait was **2.8 s** (the target is 1), where dd0c27e's had been 32 s on other machines. No node was evicted, and the servers took 56 cores over the run.
The worst seconds, with a p99 of 1.7 s, came at the top of the ramp. One piece had 28,000 appends a second on a machine whose threads waited to be run, and its move paused for 0.7 s.

## Without the spares that a burst called up

**The question.** Writing the topics' history called up to 28 spares up, which then had to be filled. Do the background moves end without that? And what gives way first in `dense.yaml`, and at four times its load?

80a350a ran once with [that fix](spare-nodes.md#a-burst-called-spares-up), on calm machines whose hosts withheld 22 cores. It kept every promise. The worst second was **122 ms**, the split's own 42, and the longest wait 1.03 s. There were 90 moves, and the servers took 65 cores.
[The dense runs](dense.md#with-relief-and-at-four-times-the-load) have a file of their own. A run of the ramp had no verdict, since the servers left before its read-back had ended.

`thousand-light.yaml` had none either. [One node of the thousand ended in the restart](bugs/restarted-node-meets-its-own-port.md), and one owner's log waited for its disk. The other appends' p99 was back under 150 ms after about 65 s.

## With fewer moves, beside dd0c27e

**The question.** Owners are no longer evened out around a hot piece, and slowness alone makes fewer pieces. Is the worst second under 100 ms with default settings, in runs that alternate with dd0c27e's on the same machines?

The build was 9d316d7, with default settings. The runs followed each other on one set of machines, on 2027-01-10, and each kept every promise. A bare round trip took 3.3 to 3.8 ms, and over 11 to 14 ms a tenth of the time.

| `kestrel.yaml` | limit | first run | dd0c27e | second | third |
| --- | ---: | ---: | ---: | ---: | ---: |
| **worst second's p99 in the window, ms** | the target is 100 | **305** | **614** | **76** | **230** |
| seconds of the window over 100 ms | 0 | 11 | | 0 | 2 |
| worst second's p99 in the whole run, ms | | 1,229 | 25,559 | 204 | 231 |
| hot appends: typical, and the mean of the slowest 1%, ms | 7 to 8 | 11 and 351 | | 13 and 95 | 13 and 95 |
| all appends' typical wait, ms | 7 to 8 | 11 | 20 | 11 | 11 |
| the longest wait, s | the target is 1 | 7.0 | 25.7 | 1.1 | 1.1 |
| the split from its command, s | 0.15 | 1.2 | 1.0 | 1.3 | 1.2 |
| the servers' cores | 19 | 69 | 116 | 68 | 75 |
| cores that the hosts withheld | | 73 | not measured | 61 | 64 |
| pieces of the hot range before the operator's split | | 8 | 1 | 3 | 3 |
| moves | | 543 | 118 | 847 | 1,135 |
| healthy nodes evicted | 0 | 0 | 10 | 0 | 0 |

**One run of three met the target.** The operator's split was of one piece, since Cleave had divided the range by itself in the warm-up.

| the second run's split; seconds from the command until | half | 90% | the last |
| --- | ---: | ---: | ---: |
| the intent is committed, which includes the lab's listing of the partitions | | | 0.94 |
| the cutover is committed | | | 0.99 |
| the child is adopted | | | 1.19 |
| clients have the new ring | 1.2 | 2.6 | 74 |
| nodes report it, through gossip that the workload delays | 2.9 | 4.3 | 5.4 |

**Up to the 90%.** Of that run's 68 cores, the nodes' threads took 13, bookies 13, the port 13, compilers 8, peers 4 and readers' requests 3. Tunnels and the kernel took 96, disks were waited for on 8, and 283 were idle.
A typical hot append spent 5.3 of its 13 ms on the network, 5.7 in the log write and its sync, and 1.4 in the owner's queue. That is within twice the limit.

**Why the last were last.** The split's own seconds had a p99 of 55 to 90 ms in all three runs. The seconds over 100 ms came later.

- In the first run, one piece's owner made 2 to 7% of the hot appends late for most of eight seconds, and the piece stayed there for another 50 s. Another owner did so for two seconds, and its piece was moved. The longest waits came from two slow load machines, after the window.
- In the third, one owner had nearly all late appends of a single second.

**What is in the way.** Each piece has over 1% of the hot appends, so a stall of 100 ms on any of their machines decides that second, and no move can be so quick. Fewer pieces are fewer such machines.
What can still be mended is an owner that stays a little slow for seconds. The background moves also need one budget. Most of them filled or evened out nodes in the warm-up, for [a reason that we found later](spare-nodes.md#a-burst-called-spares-up).

**`kestrel-four-failures.yaml`** ran between the second and the third. Its `recovery_s` was **19.4**, its longest wait 18.6 s, and `topics_copied_twice` 14,501, so it missed both limits. Nearly all of those were the split's parent, which relief passed whole from one slow machine to the next. The figure counts that too.
The frozen machine's nodes were evicted after 0.37 s, their heirs were named after 0.59, and the last partition was adopted after 1.0. The longest wait there was 1.2 s.
After the restart, nodes had joined 8.6 s after their processes' start, and all partitions were adopted after 13.2.

## With spare nodes as the default

**The question.** Do the default settings keep the gain, now that the lab splits the busiest piece? And what does the loss of a zone cost among 400 nodes, which has never been run?

4492863 ran once for each row, with default settings, on 2027-01-10. These machines were worse than the last set. Their hosts withheld 63 to 71 of the 548 cores, and a bare round trip took 3.5 to 4 ms, or over 13 to 17 ms a tenth of the time. Every run kept every promise.

| run | target | measured |
| --- | ---: | ---: |
| **`kestrel.yaml`: the worst second's p99 in the window, ms** | 100 | **220** |
| the same without the load machines that were slow in that second | | 102 |
| its hot appends: typical, and the mean of the slowest 1%, ms | the limit is 7.6 | 9.6 and 129 |
| its longest wait, s | 1 | 1.4 |
| its servers' cores | 40 | 72 |
| `kestrel-four-failures.yaml`: the frozen machine's longest wait, s | 0.8 | 1.5 |
| its restart's longest wait, s | | 24 |
| `kestrel-zone-freeze.yaml`: the longest wait, s | 3 | 13.4 |
| the same with the zone cut off from outside instead, s | 3 | 6.4 |

**`kestrel.yaml`** had two seconds of 32 over 100 ms. In the worst, one load machine sent 94% of the late appends. One machine stalled for half a second, and its eight nodes were evicted.
Cleave made 735 moves, of which about 470 only evened out owners that had gained or lost a hot piece. It also cut a slow owner's piece of 6,700 appends a second into eight.

**`kestrel-four-failures.yaml` wasn't played as written,** since one starved machine restarted 8.9 s after the others. The hot topics' p99 was back under 100 ms after 15 s and the others' after 23, but `recovery_s` was 76, since later seconds were noisy.

| seconds from the fault until | a machine freezes | a zone freezes | a zone is cut off |
| --- | ---: | ---: | ---: |
| the lease has a new holder | | 5.0 | 1.7 |
| the nodes are evicted | 0.5 | 7.2 | 2.6 |
| half of their heirs are named | 0.9 | 8.1 | 3.5 |
| half of their partitions are adopted, and the last | 1.3 and 1.4 | 9.7 and 10.8 | 5.0 and 5.6 |

A frozen zone's kernels still answer, so the lease is waited out, and the new holder then gives every node two timeouts. **The last seconds of each fault went to cold heirs.** A spare that follows a log has its topics at once,
but its port's code has never run, and a thousand writers have yet to connect to it.

## Without the relay's hop, and with one owner on each machine

**The question.** Hot partitions are now divided until they need no relay, and seven of a machine's eight nodes can stand by. What does each do to the worst second, the servers' cores and the restart?
Six machines can't say, since two slow ones are then a third of the cluster.

One trial build, a merge of the work in progress on 3585f3f, ran three times on one calm set of machines, on 2027-01-10. The hosts withheld 44 to 50 of the 548 cores, and a bare round trip took 3.3 to 4.0 ms, or over 9 to 11 ms a tenth of the time.
Each run kept every promise. **The runs with one owner didn't have the default settings:** `relay.above` was 25,000, `node.hot.above` and `node.follow.above` were 12,000, and `log.linger` was 5 ms where the lab sets 20.

| `kestrel.yaml` | limit | one owner to a machine | all eight own |
| --- | ---: | ---: | ---: |
| **worst second's p99 in the window, ms** | the target is 100 | **52** | **272** |
| the same in the whole run, ms | | 85 | 819 |
| hot appends: typical, and the mean of the slowest 1%, ms | 7 to 8.5 | 11 and 55 | 13 and 186 |
| other appends | 7 to 8.5 | 9 and 83 | 17 and 140 |
| the longest wait, s | the target is 1 | 0.43 | 1.27 |
| the servers' cores | 19 | 62 | 100 |
| healthy nodes evicted | 0 | 0 | 0 |

No hot append went through a relay in either run. With eight owners the bad seconds were those in which a piece's machine turned slow. With one, the slow appends came from slow load machines.

**The lab asked for too small a split.** Its first load machine judged the hot range's pieces by its own appends, which include the busiest topic's. So it chose the piece with that topic, which had 3,000 appends a second where others had 12,000.
That also explains a `largest_child_share` of 0.71 and 0.63. The earlier runs below in which Cleave had divided the range had the same bias. The lab now asks the lease holder (`ReportedHeat`).

`kestrel-four-failures.yaml` with one owner had a `recovery_s` of **17.3**, and a longest wait of 20 s. The frozen machine's nodes were evicted after 0.92 s, since the raised setting denied its owner the short timeout.
Their heirs were named 0.16 s later and served after another 0.22, and the longest wait was 1.5 s.

| seconds from the processes' start until a node has | half | 90% | the last |
| --- | ---: | ---: | ---: |
| started | 4.2 | 6.2 | 10.2 |
| joined | 7.7 | 7.9 | 11.3 |
| replayed its log | 9.3 | 9.9 | 12.1 |
| begun to serve, of the 50 owners | 10.0 | 10.1 | 15.7 |

The store had a leader after 3.9 s, and the lease was taken after 6.4, once half of the nodes had checked the store. Until then, eight or nine starting JVMs kept each machine's cores busy. Most owners worked off their backlog in three seconds. The last were on slow machines.

## With a budget of moves, and a client that keeps its relay

**The question.** Machines are now ranked by their measured waits, followers lie on different machines, moves off slow ones have a budget, and a client whose nodes are all late keeps its relay. Does a starved load machine still cost seconds, and are the seconds after the split under 100 ms?

The build was a trial merge of those changes on top of fc94200, which also had the new sizing, and a cache for live readers that was [withdrawn](fan-out.md) afterwards. The runs followed each other on a third set of machines, and each kept every promise.
**This set was calmer,** with 45 and 33 cores withheld, and no load machine was starved as badly as before. So these runs don't show whether the client's change works. A bare round trip took 6 to 7 ms, and over 13 to 18 ms a tenth of the time.

| `kestrel.yaml` | limit | the trial | dd0c27e | the trial again |
| --- | ---: | ---: | ---: | ---: |
| **worst second's p99 in the window, ms** | the target is 100 | **158** | **340** | **231** |
| the same without the load machines that were slow in that second | | 155 | not measured | 229 |
| seconds over 100 ms, of 32, with and without those | | 6 and 3 | | 24 and 6 |
| worst second's p99 in the whole run, ms | | 257 | 1,016 | 338 |
| hot appends after the split: typical and p99, ms | 13 to 15 | 37 and 89 | 30 and 138 | 36 and 124 |
| all appends: typical and p99, ms | 13 to 15 | 27 and 141 | 25 and 410 | 25 and 121 |
| the longest wait, s | the target is 1 | 1.02 | 12.1 | 0.88 |
| the split from its command, s | 0.15 | 0.9 | 1.6 | 0.8 |
| the servers' cores | 19 | 106 | 122 | 101 |
| moves | | 294 | 0 | 280 |
| healthy nodes evicted during the traffic | 0 | 0 | 0 | 0 |

| the first run's split; seconds from the command until | half | 90% | the last |
| --- | ---: | ---: | ---: |
| the intent is committed | | | 0.32 |
| the cutover is committed | | | 0.44 |
| the child is adopted | | | 0.74 |
| clients have the new ring | 0.62 | 1.2 | 46 |
| nodes report it, through gossip that the workload delays | 2.9 | 4.1 | 4.7 |

**Up to the 90%.** Of the servers' 106 cores, the port took 26, the nodes' threads 23, bookies 21, compilers 10, readers' requests 6 and peers 6. Tunnels and the kernel took 115, disks were waited for on 14, and 225 were idle.
A typical hot append spent 21 of its 40 ms on the network, 10.5 in the log write, 3.3 in a relay and 2.2 in the owner's queue. That is four round trips' worth, where the limit has two, and the relay adds one. It is also 6 to 7 ms more than dd0c27e's, for a reason that we haven't found.

**Why the last were last.** The slowest 1% of hot appends spent two thirds of their wait on the network. Apart from slow load machines, the bad seconds were those of the split itself and the next six, in which one piece's machine had 55 to 90% of the late appends.
Five healthy nodes were evicted in the first run's warm-up, all on one machine.

**What is in the way of 100 ms.** With a typical wait of 37 ms, and a round trip that takes three times as long a tenth of the time, an ordinary second's p99 is already 70 to 90 ms. The next gains are a hop less for hot appends, and pieces small enough to need no relay.

## c7743bb, with both as the default

**The question.** Relief now leaves a starting cluster alone and empties slow machines, quiet writers are read together, and the compilers have other settings. What do the worst second, the servers' cores and the restart come to, beside dd0c27e on the same machines?

The runs followed each other on one set of machines, on 2027-01-10, in the order of the columns, and each kept every promise. The hosts kept back 68 to 74 of the 548 cores. A bare round trip took 4.6 ms, and over 18 ms a tenth of the time.
The third run had the emptying of slow machines taken out, to see what that is worth. The window is the split and the 30 s after it.

| `kestrel.yaml` | limit | c7743bb | dd0c27e | c7743bb, no emptying |
| --- | ---: | ---: | ---: | ---: |
| **worst second's p99 in the window, ms** | the target is 100 | **2,114** | **406** | **1,991** |
| the same without the load machines that were slow in that second | | 165 | not measured | 187 |
| worst second's p99 in the whole run, ms | | 2,114 | 1,860 | 4,129 |
| hot appends before the split: typical and p99, ms | 10 | 25 and 73 | 36 and 354 | 22 and 130 |
| hot appends after it | 10 | 20 and 126 | 34 and 408 | 21 and 141 |
| all appends' p99, ms | | 183 | 385 | 219 |
| the longest wait, s | | 3.4 | 3.2 | 9.4 |
| the split from its command, s | 0.15 | 1.2 | 1.1 | 2.6 |
| the servers' cores | 19 | 103 | 115 | 99 |
| moves | | 1,673 | 10 | 61 |
| healthy nodes evicted during the traffic | 0 | 0 | 0 | 9 |

**By the headline figure, both new runs were worse than dd0c27e's.** Its hot machine stayed well this time, and its two bad spells fell outside the window. By every figure over many seconds they were better: the hot topics' p99 fell to a third.

Of the first run's cores, the port took 24, the nodes' threads 22, bookies 17, compilers 10, readers' requests 7 and peers 6. Tunnels and the kernel took 96, and 233 were idle. Its split had its intent after 0.33 s and its cutover after 0.40.
Half of the clients had the new ring after 0.56 s, 90% after 0.65 and the last after 3.6.

**Why the last were last.**

- **Every second over 200 ms came from one or two load machines that their hosts starved.** Each sends 2.7% of the appends, so one decides the p99. Their appends to all owners took 0.5 to 1.4 s on the wire.
  The client made that up to 3.5 s for the hot topics, by giving its relays up after 600 ms, reconnecting and narrowing its window.
- Without them, four or five seconds of 32 were over 100 ms. Most followed the split, whose destination was on a machine that then turned slow. All three followers, from which destinations come, were on one or two machines.
- Emptying slow machines spared the evictions and the longest waits, but made five to nine ring versions a second for the whole run. It needs a budget.

**`kestrel-four-failures.yaml`** ran last, without emptying. It missed `recovery_s`, since the p99 never stayed low for five seconds, and `topics_copied_twice`, with 17,408.

| seconds until | half | 90% | the last |
| --- | ---: | ---: | ---: |
| the frozen machine's nodes are evicted | 0.49 | 0.49 | 0.49 |
| their heirs are committed | 0.87 | 0.93 | 0.93 |
| their partitions are adopted | 1.3 | 1.8 | 2.2 |
| a restarted process has started | 5.3 | 7.8 | 24 |
| it has joined | 10.9 | 12.6 | 26 |
| it has replayed its log | 13.4 | 18.6 | 37 |
| it serves | 17.8 | 22.5 | 38 |

The freeze's worst second had a p99 of 4.0 s. The hot partition's follower served after 1.45 s, and then had the whole backlog to itself, because the partition was in a paced split.
After the restart the longest wait was 45 s, and the p99 was back at about 100 ms after 44 s, where dd0c27e had needed 75 on other machines. Five healthy nodes were evicted in the run.

## f905b61, with the new hand-over and the first shedding switched on

**The question.** One machine can't show what hosts that are slow by turns do to 400 nodes, nor a restart's 400,000 reconnections. So, before the two become the default: what is left of the 13.6 s, of the freeze's 8.3 s and of the restart's 75 s,
and what is each made of? `kestrel.yaml` fixes the size, at 50 machines of 8 cores and 37 of 4.

Each workload ran once, on 2027-01-10, and kept every promise. These were other machines than dd0c27e's below, and about as bad: their hosts kept back 93 of the 548 cores, and 40 to 50% of five machines.
A bare round trip took 6.6 ms, and over 29 ms a tenth of the time. Tunnels and the kernel took 92 cores.

| `kestrel.yaml` | limit | measured |
| --- | ---: | ---: |
| **worst second's p99 in the window, ms** | the target is 100 | **416** |
| the same before it, ms | | 967 |
| a hot append: typical and slowest 1%, ms | 14 | 22 and 319 |
| another append: typical and slowest 1%, ms | 14 | 24 and 489 |
| the operator's split, s | 0.15 | 1.0, of which 0.64 before its intent |
| the servers' cores | 19 | 120 |

Cleave had divided the hot range by itself in the warm-up, so the operator's split was of a quarter. Of the servers' cores, the port took 41, the nodes' threads 25, bookies 18, readers' requests 14 and compilers 8. Another 194 were idle.

**Why the last were last.** From the command to the end of the traffic, 2.5% of the hot appends waited over 100 ms, and 61 of the 75 seconds missed the target.

- **Three load machines sent 76% of those appends.** Their own hosts starved them, so that their appends to every owner were late. We count a load machine as slow in a second if over 5% of its ordinary appends to the quicker half of the servers took over 100 ms.
  That was so in 5.8% of the machine-seconds. One of 37 is 2.7% of the appends, which is enough to decide a p99.
- **Without those, 7 seconds of 75 missed,** and one was over 200 ms. In each, one piece's owner had turned slow for one to three seconds.
- Shedding made 44 moves and splits while the JVMs were still compiling, of partitions with no load worth moving. The rebalancer made 64, many into nodes that had just been evicted for being slow.
- Logs changed their copies 1,800 times for slowness, and 313 nodes were suspected and heard again.

**`kestrel-four-failures.yaml`** gave no `recovery_s`, because one starved machine restarted 9 s after the others. Shedding also lifted the split's pace, so the restart came 3 s after the freeze.

| seconds until | half | 90% | the last |
| --- | ---: | ---: | ---: |
| the frozen machine's nodes are evicted | 0.49 | 0.49 | 0.49 |
| their heirs are committed | 0.88 | 1.02 | 1.02 |
| a restarted process has started | 7.0 | 11.8 | 43 |
| it has joined | 12.6 | 15.8 | 45 |
| it has replayed its log | 17.8 | 24.9 | 38 |
| it serves | 22.2 | 25.2 | 43 |

The freeze cost the hot topics a p99 of 1.8 s. Ordinary partitions went to heirs on the slowest machine, whose nodes had just been evicted and so were the emptiest, and weren't served before the restart. Heirs and followers are [now chosen by their machines' record](slow-machines.md).

The hot topics' longest wait in the restart was 39 s, but their p99 then stayed at 0.3 to 8 s for the remaining 100 s. The compilers took 45 cores on average, and the rebalancer kept refilling the slowest nodes, which were evicted again.
[The restart has a file of its own](restarting-quickly.md).

## dd0c27e

The measurements are by independent testing, on 2027-01-10, with probes outside the servers that took about 6 cores in all. Each workload ran once, on the same 50 virtual machines of 8 cores, and 37 of 4 cores made the load.
Every run kept every promise.

These machines were poor. Their hosts kept back 15 to 21% of the servers' CPU, and tunnels for the traffic used 50 to 60 cores more. A bare round trip needed 7 ms from the median machine, and more than 20 ms from the worst tenth.
The figures can be compared only with each other. `workloads/stolen-cores-1.csv` and `stolen-cores-2.csv` are the recordings of what was kept back.

### The time, beside the limit

| `kestrel.yaml` | limit | 400 nodes | the same load on 50 nodes |
| --- | ---: | ---: | ---: |
| **worst second's p99 from the split's command on, ms** | unknown; the target is 100 | **13,566** | **315** |
| worst second's p99 before it, ms | | 24,379 | 545 |
| a hot append after the split: typical and slowest 1%, ms | 20 | 44 and 347 | 26 and 213 |
| another append: typical and slowest 1%, ms | 14 | 27 and 348 | 17 and 247 |
| the split, s, and its pause, ms | 0.15 | 13.6 and 680 | 1.3 and 26 |
| the servers' cores | 19 | 125 | 52 |
| evictions of healthy nodes | 0 | 3 | 0 |

The limits for appends and for cores were measured with a bare replicating server, with 50 owners on the same machines. That server can't avoid a slow machine, so its p99 of 561 ms or more is no limit for the tail.
The split's limit is counted: three commits of three round trips each, 4 MB of metadata at 100 MB/s, 30 ms of CPU and two log writes. The last column comes from the first 45 s of `kestrel-ramp-50.yaml`, whose hot machine also happened to be calmer.

### The phases

A split has one source, so its phases have no half and no 90%.

| phase of the split among 400 nodes | ended after, s | waited for |
| --- | ---: | --- |
| the survey, and the intent | 2.2 | the overloaded source |
| the copy, and the cutover's commit | 10.4 | the source, at 0.6 s for each log write; 12,073 topics were copied twice |
| the adoption | 13.4 | the source again |

These come from `kestrel-four-failures.yaml`.

| seconds until | half of the nodes | 90% | the last |
| --- | ---: | ---: | ---: |
| **After the hot machine froze:** its 8 nodes were evicted | 1.05 | 1.05 | 1.05 |
| their logs were closed, and heirs were committed | 1.5 | | 1.9 |
| their 82 partitions were adopted | 2.1 | 3.0 | 3.7 |
| **After everything restarted:** a node had started | 7.2 | 12.7 | 20.6 |
| it had joined | 13.9 | 16.1 | 25.8 |
| it had replayed its log | 20.2 | 24.5 | 31.9 |
| it had adopted a partition | 22.7 | 26.2 | 34.4 |

The freeze cost writers up to 8.3 s. Its limit is about 0.4 s: 0.25 s to notice, five round trips and the log's tail. After the restart, waits were normal in 75 s and the longest was 80 s.
That limit is about 10 s: 5.5 s for eight JVMs to start on eight cores, 1.5 s to elect and replay, and 3 s for the backlog.

### What the machines did

This covers the 24 s of `kestrel.yaml` before the hot machine turned slow.

| use of the 400 cores | cores | stage of a typical ordinary append | ms |
| --- | ---: | --- | ---: |
| the Kafka port | 41 | in its client | 2.4 |
| the nodes' threads | 24 | on the way to its owner and back | 7.5 |
| bookies | 19 | waiting for the next log write | 7.2 |
| readers' requests | 14 | on the way to the copies and back | 5.2 |
| compilers | 11 | the sync | 0.9 |
| the rest of Cleave | 13 | **in all** | **23** |
| tunnels, the kernel's workers and the probes | 68 | | |
| waiting for disks | 11 | | |
| kept back by the hosts | 60 | | |
| idle | 139 | | |

During the restart's first 35 s the compilers took 70 to 100 cores and the Kafka port 46 to 81, while the nodes' threads got 5 to 39.

### Why the last were last

1. **A slower machine.** From second 26 the hot owner lost 3.3 of its 8 cores to its host, and stored 42,000 of 45,000 appends a second. Nothing was moved. Its log writes queued for 520 ms where a round trip took 38, and each step of the split queued behind them.
2. **Waiting for others.** That shortfall of 7% fell on a few writers. The median wait was 1 s, and those on three load machines waited for 15 to 30 s.
3. **Slower machines again.** Where a host kept back over 2.5 cores, 24 to 41% of appends took over 100 ms. Elsewhere 1 to 4% did. Which machines were slow changed within minutes.
4. **More work.** After the freeze and after the restart, one heir had the whole hot partition and its backlog. That made the restart's last 20 s.

### What follows from it

The worst second is a tail and a matter of coordination, and not a lack of CPU. So the order of work is a change of owner that needs nothing from the old one, then moving load and going round slow machines unasked, and only then the cost of an append.
