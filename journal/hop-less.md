# A hop less for hot appends

## The problem

At full size a typical hot append took 37 ms where a bare round trip took 6 to 7, and an ordinary second's p99 was 70 to 90 ms. That left no room for a split's second under 100 ms.
The limit is two round trips. Hot appends made three, because of [the relay](relays.md), and waited in three queues on the way. Each of the twelve relays was also one more machine that could turn slow.

## Relays

| option | verdict |
| --- | --- |
| use relays only when the owner's CPU is short | What runs out on these machines is packets, in a tunnel's thread that the process can't see. An owner that waited for that to show would be behind by then. Not built |
| raise `relay.above` | Not enough by itself, since no such machine takes 45,000 a second. It has been raised to 25,000, after [the runs below](#at-full-size). |
| **relays at once, and a split if they are still there after 5 s** | Chosen (`RelayedOwners`). Relays answer a surge within 50 ms and change no owner. The split removes their cost. |

The pieces aim at 65% of `relay.above`, counted in batches, since those are what the owner counts. Each needs a machine of its own with a node that would stay under 75%, where relays are dismissed.
Without that many machines nothing is split, since pieces that still need relays only add owners. Pieces are merged again below 50%. Kestrel's hot range becomes three or four pieces, or eight with the old limit.

Three rules had assumed few pieces.

- A partition needed 1% of the cluster's load to be moved off a slow machine, and half of such a piece has 0.9%. The pieces of a seeded range now count together.
- A move avoided only its source's machine, so all pieces would have gathered on the quietest one. A machine that has such a load now counts as taken.
- After a stall of 300 ms, a piece's burst would have turned relays on, and a thousand clients would have connected to them. `RateThreshold` now excuses what only makes up for a stall.

## Leaving before a machine is slow

With eight pieces, one machine that turns slow still decides a second's p99, and the move off it comes a second late. But the recordings show that hosts mostly take cores away over several seconds.
We replayed them in a script that holds nine of the 50 machines, leaves any that has lost 2.5 cores, and knows the lost cores exactly.

| seconds in which a held machine had lost over 2 cores, and the moves, in the two recordings | ranked by the last 60 s | 20 s | 5 s |
| --- | --- | --- | --- |
| leaving only slow ones | 14% (6), 26% (5) | 10% (5), 24% (5) | 11% (5), 28% (6) |
| also the worst, if a free one has lost a core less | 14% (6), 26% (5) | 7% (5), 19% (6) | **3% (6), 11% (13)** |
| the same, for 0.3 cores | 12% (6), 28% (9) | 4% (9), 13% (16) | 2% (27), 4% (32) |

So the gain needs a short memory, where our ranking had only 20 s. `NoisyOwners` moves a hot partition if its machine's last 4 s were worse than the median machine's, and a free one is quieter by about what one lost core causes.
With the real coordinator among scripted nodes (`NoisyOwnersTest`), that share fell from 22% to 5% and from 36% to 18%, and the seconds with over 2.5 lost cores from 9 to 2 and from 17 to 5. The changes were 6 and 10, against 6 and 7.
These are the recordings that the rule was made for, and the model's waits follow the lost cores exactly. A partition may cause the noise itself, so its rest between two such moves doubles, and the rule needs twelve machines.

## Waits in a row

**The client.** It left a gap between two direct requests, of twice what a round trip took beyond 10 ms. That protects an heir from a thousand clients. But where a healthy round trip takes 20 ms, it added up to 20 ms for every busy writer,
which would have been most of what the relay's hop cost. Now up to 20 ms are excused if the quickest round trip explains them, and the gap shrinks with the appends in a request, as a log's does.

**The log.** With three writes unanswered, a fourth waited for the first. So the appends that met a slow round trip waited for another whole write after it. Further writes now follow after gaps of half the time since the oldest, up to eight.
With steady delays that still settles at three or four.

## At full size

`kestrel.yaml` ran twice with these changes, on one calm set of machines, and kept every promise. The runs differ in two things at once, so neither gain is known by itself.

| | eight owners to a machine, `relay.above=10000` | one owner to a machine, 25,000 |
| --- | ---: | ---: |
| the hot range's pieces | 8 | 4, and later 7 |
| worst second's p99 in the window, ms | 272 | **52** |
| a typical hot append, ms | about 15 | 11 |

In the first, the bad seconds were those in which a piece's machine turned slow. So few large pieces are better than many.

That run also showed three things to mend.

- The policy merged a piece of the operator's split with its neighbour 23 s later, since the cut between those two was its own. An operator's pieces now stay for a cooldown.
- A piece with 12,000 appends a second was split four ways when its messages turned slow, because its load had doubled since the traffic began. A rise that has ended and left room now divides nothing.
- An owner there has 82 partitions, and emptying its machine took as many commits of intent. Up to eight now leave together, and each after the first counts for a quarter in the budget. Filling it again still takes a move at a time.

A third run had the defaults and worse machines, whose hosts withheld 71 cores. Its worst second was 220 ms, or 102 without the slow load machines, and it made 735 moves.

| seen | why | now |
| --- | --- | --- |
| About 470 moves evened the nodes out. | After any eviction, a node over 1.2 times the mean is relieved. A hot piece stays, so its owner lost most of its 82 other partitions, and got them back when the piece left. | From 24 owners on, a hot partition doesn't count against a node that uses under 70% of its CPU. |
| A load of 12,632 was split eight ways as the traffic began, and then a piece of 6,712 again. | Both had doubled, and their owners were behind. But those were slow, not full. | That takes a full owner. The rule for starved ones goes by the partition's share of the CPU, and no piece is under 3,000 unless its load climbs. |
| The operator's split left 63% of the appends in one child. | Probably the busiest topic, which is over a third of such a piece and comes in few batches. The cut went by cost. | The cut goes half by the records. |
| In the worst second, 94% of the late appends came from one load machine, and the p99 was 211 ms. | That fits a lost packet and TCP's 200 ms, which wasn't proved. Over the run, the client's own wait was 28 of the slowest appends' 129 ms. | Nothing has changed. |

Emptying and evening out still have a budget each, of about one commit a second.

With the first three changes, one owner to a machine and the default of 25,000, `NoisyOwnersTest` replays the recordings. No node is evicted, and no spare is called up.

| nodes, recording | the hot range's pieces | its changes | hot appends that met trouble | ring versions | commits since the founding |
| --- | ---: | ---: | ---: | ---: | ---: |
| 400, 2 | 4 | 5 | 0.9% | 97 | 403 |
| 1,000, 1 | 4 | 6 | 0.2% | 161 | 674 |

## A paced split's backlog

After a frozen machine, the heir of a partition in a paced split had 45,000 appends a second and their backlog to itself, and the worst second was 4.0 s. With the range divided beforehand, the longest wait was 1.5 s, of which 0.92 went on noticing.
**A paced or held parent still can't be divided.** It passes whole to a quick node, and a pace is lifted after 5 s. We considered setting the staying child free while the split is open. That only halves the load, turns the operator's split into a move,
and needs every reader of the record to follow a change of its parent. Lifting the pace at once halves it too, but overrides the operator at each failover. Neither was built.

## On one machine

`noisy-hosts.yaml` with `relay.above=10000` ran once on each commit, on an idle machine of 32 cores. The worst second was 807 ms on 3585f3f and 69 here, the typical wait 16.8 and 7.9, and the moves 78 and 28.
The host withheld four times as much CPU in the old run, so that proves little. Without relays the new commit had 94 ms, and 647 in a second before the window.

## A climb that follows another

In `unasked` the heat leaves one range at the moment at which it begins to climb in another. Reading the rules against that showed four reasons for a late or narrow second split. `SheddingTest` has the case.

| what was wrong | now |
| --- | --- |
| A climb was looked for in the node's sum, which falls while its piece of the old heat cools. | Each partition whose load has doubled is watched too. |
| Nodes report a rise at once, but a fall only in their next report or two. So the new owner didn't stand out, and all loads seemed to have risen, which asks for 2 to 3 s of proof. | A climb that would fill its node needs no proof while few nodes climb and most have CPU left. |
| For the same reason no node seemed to have room. | The CPU in use, which each heartbeat has, counts too. |
| Children were placed by their present load, so in one run two of seven went to the same node, which had 112,000 appends a second 5 s later. | The policy's children go to different nodes while there are any. |

Each column is one run of `unasked`'s first two bursts, on an idle machine of 32 cores.

| worst second's p99, ms | 3585f3f | with those changes | and `log.linger=60ms` |
| --- | ---: | ---: | ---: |
| the first split | 485 | 326 | 67 |
| the first burst at its height | 477 | 276 | 260 |
| the second burst | 2,163 | 1,294 | 561 |
| the second split's ways | 4, on two nodes | 5 | 7 |

**The target of 50 ms is out of the policy's reach.** With the heat spread evenly over eight nodes, the typical wait was 25 to 60 ms, and the servers used 8.7 of their 9 cores. The port took 2.3, the nodes' threads 1.7,
the compilers 1.3 to 1.8 and the bookies' syncs 0.9. The longer linger saved only 0.2 cores over the run, so we didn't build a gap that grows with the CPU in use.
The worst seconds were those in which the second burst's pieces were split again. So a climbing load now goes to every node that isn't nearly full, and nothing is split while most nodes' loads climb.
The port had grown from 2.0 cores with the client's shorter gap, which now shrinks only from six appends in a request, and not from two.

## The last runs

Each is one run with all of the above, on an idle machine of 32 cores, and each kept every promise.

| workload | worst second's p99, ms | longest wait, ms |
| --- | ---: | ---: |
| `unasked`, whole, as the lab runs it | **10,813** | 14,615 |
| the same with `conf/one-core.options` and `log.linger=20ms`, which the manual prescribes for one core | **222** | 367 |
| `extra/starved-owner` | 53 | 94 |
| `extra/slow-helpers` with relays and no relief: its hot partition | 291 | 367 |
| `noisy-hosts`, and in brackets 3585f3f just after it | 149 (70) | 481 (1,466) |

**`unasked` can still collapse, and this run was worse than any of 3585f3f's on an idle machine.** Its second split began 1.2 s into the climb, gave one node two children, and took 3.8 s with a pause of 1.6 s. The full cluster then needed 25 s for the backlog.
Children go to different nodes only while those aren't named slow, and busy nodes of one core probably were. That hasn't been mended.
The lab gives nodes of one core the options of roomy ones, whose compilers have a low priority. They ran on 1.5 cores and waited for 16, against 0.9 and 2.6 with the prescribed settings. We didn't separate the options from the linger, and left the lab as it is.

In `noisy-hosts` the worst second of the window was worse than the old commit's, since a piece of 8,300 appends a second was divided at a slow spell. Over the whole run it was 326 ms against 1,122.
`slow-helpers`' longest wait of all was 717 ms, probably that of the paused node's own topics.

## Nodes with one core

The 10,813 ms above came from options that suit four cores, on nodes that had one. The manual prescribed others, which is no default. So the release's launcher now adds `one-core.options` when a server is held to one core,
and the lab does the same for `cores_per_node: 1`. It also tells such a node's JVM that it has one core instead of eight, as a real one would find, since the lab confines nodes only when the clock starts.
**This changes what the lab measures for those workloads:** an older commit's figure is that of its own defaults, and part of the gain could be had there by following the manual.

Two children went to one node when the others were named slow, which the copies of a soaring log often are for a moment. Now a node that has only just turned slow gets a child before another gets a second, and those that have been slow for a tenth of the last minute don't count towards the number of pieces.
`SheddingTest` has both cases. That change wasn't timed by itself. No split of the runs below gave a node two children.

These ran in turn on an idle machine of 32 cores, and all kept every promise. `unasked` was cut to its first two bursts, and the old defaults weren't run again beside it.

| `unasked`, 36 s | worst second's p99, ms | the median wait, ms | the servers' cores | splits |
| --- | ---: | ---: | ---: | ---: |
| **the new defaults** | 432, 326 | 31, 20 | 8.3, 8.3 | 16, 11 |
| with `log.linger=20ms` | 522, 408 | 20, 19 | 8.0, 8.1 | 5, 12 |
| with the JVM told of eight cores | 1,090 | 24 | 8.4 | 6 |

**The options do the work, and the linger doesn't,** so its default stays. We had expected to need one that follows the cores. Neither run with it came near the earlier 222 ms, so that was a lucky one.

The large workloads were cut to 30 s and ran two at a time, each once and on half of the machine.

| | worst second's p99, ms | the operator's split, s | splits |
| --- | ---: | ---: | ---: |
| `big-split`, where the old defaults had 2,343 to 2,834 | 1,622 | 2.1 | 6 |
| with `log.linger=20ms` | 3,654 | 4.9 | 4 |
| with `relief.above=0` | 10,748 | 8.7 | 1 |
| `big-overload`, where the old defaults had 18,600 | 3,342 | 4.2 | 10 |

We had suspected the policy's further splits of spoiling `big-split`. It is far worse without them.

**What is in the way of 50 ms is CPU.** The nine nodes and the coordinator used 8.3 cores on average, of which the port took 2.2 to 2.5, the nodes' threads 1.7, the compilers 1.2 and the syncs 1.0.
With the heat spread out and no split open, a second's p99 was 43 to 430 ms. The clients took 11 cores beside that. `big-split` and `big-overload` likewise keep all four of their nodes' cores busy.

**Pieces are still split onto nodes that are about to be full.** While a burst climbs, the first piece to show three rises is spread over its siblings' owners, whose reports lag. In one run seven such splits began within a second, with pauses of up to 216 ms, and gave its worst second.
But the run with the fewest splits had the worst second of all four, at the top of its first burst, and the one with the quickest ordinary seconds had its first heat in 16 pieces. So finer pieces seem to be more even.
Keeping a climbing piece off the owners of pieces half as large would delay the split of one that climbs alone. We didn't build that, since we couldn't time it.

## `slow-owner`, to its end

It ran once, on a machine of 32 cores whose other programs took 23, so that a second's p99 was up to 122 ms before any fault. It kept every promise, and the paced split went on to its end at its new source.

| | limit | measured |
| --- | ---: | ---: |
| worst second's p99, ms | 300 | **631** at the throttle, and 261 at the delay |
| longest wait, ms | 500 | **754** |
| time until normal, s | 2 | **2.08** |

**The time to notice is in the way.** The parent passed to another node 1.06 s after its link was throttled, and the hot piece's move began 0.9 s after the delay did. Only the two seconds after each fault were bad.
Each hand-over must itself cross the slow link, and the second took 1.3 s. We left the proofs as they are, since the same run moved or split the hot range three times in its warm-up for the machine's own noise.

## What is left

- `slow-owner` hasn't run on an idle machine, and the ramp's busiest topic hasn't been timed.
- The CI workloads still run with relief off. Turning it on is one argument in `CiWorkloads`. Ten of the nineteen ran once each with it, unchanged and on a crowded machine, and all ten passed:
  `all-roles`, `bad-disks`, `bad-network`, `bookie-loss`, `consumer-group`, `full-restart`, `hot-split`, `many-readers`, `node-loss` and `readdress`. In seven Cleave made changes unasked, up to ten. One run each is too few to make the build depend on it.
- That ten minutes of even load move nothing is shown only with scripted nodes, in `SheddingTest`. Real processes would need a machine to themselves, since on a crowded one nodes are truly slow by turns.
- Relays begin at a fixed rate, and not by measured headroom.
- At full size, one machine's eight nodes were evicted after a stall of half a second.
