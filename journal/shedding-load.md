# Shedding load by waits

**This is a beginning, and it is off.** `-Dcleave.shedding=true` on the coordinators turns it on.

## The problem

At full size the hot owner's host took 3 of its 8 cores, and Cleave did nothing for 19 s while 139 cores were idle. The policy needs a limit that an operator must guess, and the rule for slow machines waits for 30 s and leaves a hot one alone.

## The rule

`LoadShedder` goes by [what the nodes measure](slow-machines.md), and asks for changes as an operator would. `cleave policy` lists each with its reason.

| an owner is | if, for 200 ms | its busiest partition is |
| --- | --- | --- |
| full | its appends queue for over two log writes and 15 ms, and for twice as long as the median node's | split up to four ways, and again 1.5 s later if the queue stays |
| slow | it is named for its CPU or its network, and has three times the mean load | moved whole, or split if it was moved in the last 5 s |
| either, during a paced split | | hurried: the pace is lifted |

It makes eight changes in a row at most, and then one every 2 s. It stops, and says so, if the median node's appends queue for 100 ms, or no quick node has room.

The proposal was not to tell slow from full, and always to shed a share. We didn't build that. On hosts that are slow by turns it would divide the hot partition at every spell, until its pieces lay on all machines, of which a fifth are always slow.
A partition that slows each of its owners down is still divided, at the second attempt.

## On the recorded machines

`SheddingTest` runs the real coordinator among 400 scripted nodes on 50 machines, which lose cores as `workloads/stolen-cores-*.csv` say. The hot range has 45,000 appends a second, and a node stores 70,000 times its share of the CPU.
**A change of owner costs only its commits in this model, and the nodes report waits without smoothing,** so it shows how many moves there are, and not what writers would wait.

The figures are the share of hot appends whose owner had a queue or had lost over 2.5 cores, and in brackets the changes, each of which is one ring version.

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

Going by the present alone made two cases worse, since some machines are slow again and again. `Placement` now remembers that for every split, heir and follower, with or without shedding. These are the same recordings on which we saw the problem.
With 1,000 nodes the first recording gave the same figures in the first two columns. No node was evicted.

## What comes next

1. Run it in the combined simulation, whose loads are too small to set it off, and count the coordinator's work with it on.
2. See an owner that is short of CPU sooner. Its backlog lies in its sockets, or before its thread if it is relayed, and the queue's measure begins only after those.
3. Relieve a held split's partition, and a paced one's without overriding its pace. Both need a table in which a partition can be in two changes.
4. Merge what has cooled, which `AutoMergePlanner` does only while the policy is on. Give load back, and keep `Rebalancer` from filling a slow node. Then delete `SlowMachines`.
5. Split ahead of trouble by headroom, relieve a slow owner in an evenly loaded cluster, let operators pin a partition, and show a full cluster in the status.
