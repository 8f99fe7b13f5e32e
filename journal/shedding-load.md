# Relieving slow and full owners

[The manual](../docs/internals/relief.md) has the rules. This page has why they are so.

## The problem

At full size the hot owner's host took 3 of its 8 cores, and Cleave did nothing for 19 s while 139 cores were idle. The policy needed a limit that an operator had to guess, and the rule for slow machines waited for 30 s and left a hot one alone.

## The first attempt

It went by [what the nodes measure](slow-machines.md), behind a switch: an owner whose appends queued was split four ways, and a slow one with three times the mean load was moved whole. With the new hand-over it took `kestrel`'s worst second
from 13,566 ms to 416, in one run on other machines. That run and the first of `unasked` showed what was wrong with it.

| seen | why | now |
| --- | --- | --- |
| 44 moves and 4 splits while the cluster started, and the hot range in seven pieces before the clock began | Cold code and a first burst look like overload. | While most nodes are new, or all loads have risen, trouble must last 3 s. |
| Without three slow load machines, each second over 100 ms was one piece's machine turning slow. | Every piece is one more chance to meet a slow machine. | A slow machine's partition moves whole, and pieces are merged after 15 s of ease. |
| In `unasked` the first split came 4 s into the climb. | A full owner's backlog lies in its sockets, and loads were reported once a second. | Nodes report their CPU, and a sharp rise at once. |
| The rebalancer filled the slowest machines, which were then evicted again and again. | Their nodes were the emptiest. | It fills no node that has lately been slow, and leaves hot partitions alone. |
| Six machines were slow for 90% of the run, and kept their ordinary partitions. | Their heartbeats were on time. | `EmptiedMachines` goes by the measured waits. |
| Logs left their copies 1,800 times, mostly two at once. | Probably a slow writer, whose own machine's copy was the quickest. That wasn't proved. | A writer that is slow itself leaves only copies that others find slow too. |

## Choices

**Slow or full?** The proposal was not to tell them apart, and always to shed a share. On hosts that are slow by turns that divides the hot partition at every spell, until its pieces lie on all machines, of which a fifth are always slow.
They are told apart by CPU that was really used: a starved process uses little. If that guess is wrong, the trouble follows the partition, which is then divided.

| measure of headroom | verdict |
| --- | --- |
| the time that the node's thread spends in its turns | It counts stolen time as load, and misses the port's threads. |
| the process's CPU | The compilers fill a small node's for half a minute. |
| **the busiest Java thread, or all of them against the cores allowed** | Chosen (`ProcessCpu`). It overstates what more load would cost, since batches grow, so splits come early and wide. A link's capacity isn't known, and shows only in waits. |

**One hiccup.** The means that name slow machines remember a stop for most of a second, and the burst after it looks like a rise. So nodes also report what has lasted for two of their last spells (`Strain`), and that must go on for 300 ms.

**A partition in a paced or held split.**

| option | verdict |
| --- | --- |
| lift the pace | The first attempt. It overrides the operator, does nothing for a held split, and makes every fault of a paced workload fall on one cutover. It is now the last resort, after 5 s. |
| a second split record for the same parent | Every reader of the table assumes one. |
| **pass the parent on as a failover does, with its source alive** | Chosen. The split's record already follows failovers, and heirs already ask a living source to seal. It takes one commit and no format. It can't divide, so a held split's parent that is too much for any one node stays behind, and the policy says so. |

**Which pieces to merge.** An operator who splits ahead of time must not find that undone, so without a limit only the policy's own cuts go. Keeping those in the table would survive every change of lease holder, at the price of a format.
They are kept in memory instead, and a successor finds those of the last 64 splits. A forgotten cut only stays.

**Emptying a machine** costs every node a commit for each move, and helps one machine's share of the clients. So the wait for it grows with the square of the machines, from 2 to 30 s.
That wasn't enough: at full size it made 1,629 moves in four minutes, with 72 ring versions in use at once, and two slow sources were evicted for not sealing. All slow machines now share a budget of moves.
Doing without was worse: on the same machines, in one run each, all appends' p99 was 219 ms against 183, the worst wait 9.4 s against 3.4, and eight nodes were evicted against none. The budget itself hasn't been compared with either.

**Slow messages** moved hot pieces every 10 to 25 s in that second run, twice at the same moment. A hot log's entries are larger, so it probably lives near the mark. Messages that are only a little slow must now stay so for a second.

**Ranking machines.** In that run half of the hot range went to a follower on a machine that also had a store member, and had to move twice more. Such machines are seldom slow enough to be named, and look empty.
So each machine also has a continuous figure: the mean over 20 s of how near its nodes were to being named (`SlowNodes.noiseOf`). Only choices use it. If the rebalancer did, such machines would never be filled.

**Tests** share a crowded machine, where nodes really are slow by turns. Those that script their own moves set `relief.above=0`, which unlike `cleave policy off` holds from the first moment. The lab runs workloads with the default, but the build runs those of `workloads/ci` without relief.

## On the recorded machines

`SheddingTest` runs the real coordinator among scripted nodes on 50 machines, which lose cores as `workloads/stolen-cores-*.csv` say. The hot range has 45,000 appends a second, and a node stores 70,000 times its share of the CPU.
**A change of owner costs only its commits in this model, and the nodes report waits without smoothing,** so it shows how many moves there are, and not what writers would wait.

The figures are the share of hot appends whose owner had a queue or had lost over 2.5 cores, and in brackets the changes. These are of the first attempt, among 400 nodes.

| recording, and the hot owner's first machine | off | destinations by their speed now | also by how much of the last minute they were slow, which ships |
| --- | ---: | ---: | ---: |
| 1, machine 0 | 4.5% | **4.9%** (5) | 2.9% (3) |
| 1, machine 7 | 39.6% | 1.4% (1) | 1.4% (1) |
| 1, machine 14 | 30.3% | 0.3% (1) | 0.3% (1) |
| 1, machine 21 | 0 | 0 (0) | 0 (0) |
| 2, machine 0 | 9.2% | 4.2% (3) | 3.2% (2) |
| 2, machine 7 | 47.8% | 6.1% (6) | 6.0% (5) |
| 2, machine 14 | 1.2% | **3.8%** (8) | 0.8% (2) |
| 2, machine 21 | 0 | 0 (0) | 0 (0) |

Going by the present alone made two cases worse, since some machines are slow again and again. `Placement` remembers that for every split, heir and follower. These are the same recordings on which we saw the problem.

With today's rules, from machine 7, and without an eviction:

| nodes, recording, seconds | hot appends that met trouble | changes of the hot range | ring versions, with the emptied machines' | commits since the founding |
| --- | ---: | ---: | ---: | ---: |
| 400, 2, 165 | 3.8% | 3 | 142 | 596 |
| 1,000, 1, 180 | 3.1% | 1 | 156 | 660 |

So emptying slow machines costs nearly one ring version a second there, where the hot range alone needs three in all.

## In the simulation

One in sixteen seeds of the combined simulation has `BusyHosts`, which starves owners and has others report a full CPU, with the least load set to 1. In 150 of those seeds with the new hand-over, the policy moved 79 partitions, split 56,
passed 16 on in mid-split and merged 17, and 168 moves emptied or drained nodes. They found no bug. `ReliefSimulationTest` checks that each remedy is still reached.

## In the lab

Each is one run on a machine of 32 cores with the new hand-over, so none shows a range. The brackets have the seconds for which the cores waited for their host. `slow-owner` needs tunnels, and didn't start on that machine.

| worst second's p99, ms | the first attempt | with headroom, before the rules for a cold start |
| --- | ---: | ---: |
| `unasked`, where dd0c27e had 5,538 | 12,583 (674) | 2,720 (260) |
| `noisy-hosts` | 86 (66) | **128** (123) |

In that `unasked`, a move of a light partition kept its destination from being judged just as the heat arrived there. The nine nodes then used 8.2 of their 9 cores, and further moves only added work.
In `noisy-hosts`, pieces of 1,100 to 2,300 appends a second were moved and divided again and again. So an owner that doesn't stand out now needs 2 s of proof, a small change doesn't excuse a node, small pieces are never divided for slowness, and a busy cluster is left alone.

Later runs, each again one, in the order of the changes. The host was calm for the last three rows.

| worst second's p99, ms | `unasked` | `noisy-hosts` | `extra/starved-owner` |
| --- | ---: | ---: | ---: |
| `relief.above=0` | 34,603 (1,474) | | 56 (30), and about 55 in each of 17 seconds |
| with those rules | 5,865 (283), 13,369 (5) | **272** (9) | 106 (149), in the host's own spell |
| machines ranked, and a climb that survives a low report | 5,046 (3) | **385** (6) | |
| the CPU measured against the real cores, and a starved owner's load divided | 8,913 (6), 1,647 (14) | 162 (6), 137 (20) | 50 (2), with 3 seconds over 15 ms |

**The measure was wrong for most of these.** The lab tells a node that it has eight cores and then confines it to one, so nodes reported only their busiest thread. That is why the splits came 2 s late and two ways wide.
Once it was mended, the first split came 0.6 s into the climb and eight ways wide, in both runs.

**`unasked` misses its 50 ms by far, and an earlier split won't meet it.** With the heat spread over eight of the nine nodes, the p99 was still 125 to 400 ms in the better seconds, and the servers used up to 8.6 of their 9 cores.
A node there spends about 20 µs on an append, and in the runs that were broken down the compilers took a fifth of the servers' CPU. The second burst then begins while the first one's backlog is there, and no node has room.
Since these runs a partition whose own load has doubled is spread eight ways even then, which hasn't been timed.

**`noisy-hosts` was best with the first attempt,** which had cut the hot range into small pieces during the warm-up. A whole range of 30,000 appends a second falls behind on a cold node with one core, and again at each spell.
So a load that a starved node can't carry is divided after all. That hasn't run at full size, where the rules before it gave 158 ms against 340 on dd0c27e, in one run each on the same machines.

`slow-owner` ran once, on a machine with a load of over 100. The hot piece left the machine that answered 60 ms late after 0.75 s, and the longest wait was 782 ms, against a limit of 500.
Its paced split was over before the link was throttled, through a bug that has since been fixed, so that half is unmeasured.

## What comes next

1. Time `slow-owner` on an idle machine ([it has run on a busy one](hop-less.md#slow-owner-to-its-end)), `kestrel-ramp` and three runs of each of the above. Try overload, a slow link and memory on real processes under faults; independent testing has covered only starved owners.
2. When a slow owner's partition is divided, one piece stays there for a further second. Let such a split move every child.
3. A held split's parent that is too much for any one node stays behind.
