# A control plane whose work follows what changed

## The problem

Independent testing of 5ad369d ran `kestrel-one-machine.yaml`, and the split stood still for 269 s after the full restart. With `thousand-light.yaml` on 31 machines the restart took
four minutes, and two lease holders gave up because their thread was stuck for 5 s. Both stacks were in `Coordinator.overview`, which built a `Placement` of all 16,384 partitions
for each dead incarnation, to word one sentence. Separately, every status read every chain in the session that also closes dead nodes' logs. With a month's chains of 1,000 nodes
and four watchers, a failover took 27 s and not 0.5.

Reading the code showed more of the kind. `HotNodeDetector` walked every unsettled partition for every node, ten times a second, which is 16 million visits in a restart. Each commit
rebuilt the index and summed all loads four times. `TableEditor` shifted the whole ring twice for each partition that a commit put, on every node.

## What was changed

- **Two changes name an owner and not its partitions:** `PassAll` and `SettleAll`, from format level 2 on. `Table.changesOf` spells them out, so the table's rules and the simulator's
  audits see the same `PutPartition` as before. The lab's checker works them out a second time by itself.
- **The index, the loads and the waits for adoptions follow each commit's edits.** `Placement` adds up a node only when asked about it.
- **Whatever must look at every node rests in proportion** (`Pacing`), 1 ms for each 50. A cluster of under 50 nodes behaves as before, and one of 1,000 notices a silence up to 20 ms later.
- **Commits are batched more widely:** admissions for 2.5 ms a member, up to 1.5 s, and also while a cluster is founded or its grace is spent. Nothing is held once nobody else is expected.
- **Callers share one overview and the views made from it.** The coordinator's thread only copies the reports and loads, once for each commit or third of a second in which somebody asks.
  The check of the fence has its own thread, and the console's history reads each commit once.
- **Chains are read under one-shot watches** (`WatchedChains`), 16 at a time, and a chain's closed ledgers are counted again only when it or the members change (`CopyCensus`).
- **A node that is filled again gets busy partitions first, and its former ranges by preference** (`Refill`). It went by numbers alone, so two of a split's three children stayed together after a rolling restart.
  Filling is eight times slower while the machines are 80% busy.

## Counts

`LargeRestartTest` restarts the real coordinator's scripted nodes in mid-split, with 16.4 partitions a node. They return one after another over 10 s. Work is the number of calls of
the core's own methods, counted by instrumenting a second copy of its classes, so it is the same on every machine. It misses work inside the JDK, such as the copy of the ring's array in each commit,
and the copy of the loads for an overview. The new figures are from the code as it first landed.

| | 5ad369d, 250 nodes | 5ad369d, 1,000 | new, 250 | new, 1,000 |
| --- | ---: | ---: | ---: | ---: |
| calls for deciding, heartbeats included | 29 million | 405 million | 14 million | 51 million |
| calls in a turn with nothing new, mean | 5,255 | 21,579 | 292 | 251 |
| calls for the status | 0.75 million for the worst one | 16 million for the worst one | 0.75 million for 50 a second throughout | 0.99 million for the same |
| commits | 122 | 112 | 53 | 23 |
| their bytes | 395,233 | 1,537,642 | 37,958 | 122,985 |
| messages from the coordinator | 22,847 | 102,985 | 17,227 | 63,364 |
| all adopted after the last node's return, ms | 660 | 700 | 660 | 1,060 |
| commits if all return at once | | 69 | | 7 |

The scripted nodes cost no time, so the last but one row shows only the price of batching. The changes weren't measured one by one, except that the new code at level 1 wrote 379,146 bytes for 250 nodes that
returned within a second. So the bytes are all the two new changes' gain.

## Real processes

With 1,000 chains of 488 ledgers and four watchers, a killed node's partitions passed on after 0.4 s, and a lone status was healthy. Three nodes had a third of a hot partition's appends each after every step of a
rolling restart. Each was one run on a busy machine.

`kestrel-one-machine.yaml` was tried four times, unchanged and with `--watchers 1`, each time on a fresh virtual machine of 32 cores. **Only one attempt reached a verdict, and it missed a limit.** The old build wasn't run beside it.

| attempt | result |
| --- | --- |
| 1 | The lab stopped at once. The message was lost; the machine most likely lacked nftables. |
| 2 | The host withheld 40% of the CPU. Founding took over three minutes, the lease changed hands twice, and the run was cut off after 760 s, before its restart. |
| 3 | Every promise was kept, and all 8,600,000 appends were read back. The lease stayed and no process died. **`recovery_s` was missed:** the waits weren't normal again when the traffic ended. |
| 4 | The host withheld 28%. The run was cut off after 400 s, while it was still writing the topics' history. |

Attempt 3 had the bounded peer traffic too, but not the slower filling or the batched founding. Its machine was saturated before any fault: the p99 was 717 ms, where [earlier code on another machine](runs-on-one-machine.md#400-nodes-on-one-machine) had a worst second of 23 ms. Whether the machine or the
code since then is to blame isn't known. In calm traffic 24 cores were in use, of which 4.2 were in `bookie-sync`, 3.8 in `log-write`, 3.4 in `bookie-io` and 2.7 in `peers`.

| seconds after the kill | what happened |
| --- | --- |
| 30 to 45 | The lease was taken. |
| 45 to 135 | The 300 nodes that had the store joined, 211 of them in the first 15 s. The JIT took 4.7 cores, and `peers` up to 4.6. There were 26 commits of admissions and 33 of inheritances. |
| 120 to 150 | The grace ended, and the cut-off nodes' partitions passed to heirs. The split was copying again. |
| 150 to 180 | The cut-off nodes joined. The split was done at 178 s. |
| 195 on | 63 moves filled those nodes while the backlog drained. The longest wait was 219 s. |

That last row is why filling now yields to busy machines. Its gain wasn't measured. [A run with 1,000 real nodes](#a-question-for-many-machines) followed.

A fifth attempt, at 48f48fb2, had an idle machine whose host withheld under 1%. **It has no verdict either:** we had allowed it 690 s, and it was still reading back. Calm traffic took 25 cores, of which 6.6 were in `bookie-sync`, 5.3 in `node`
and 2.8 in `kafka-io`. After the kill, the 400 JVMs took 100 s to start, with no core idle. The cut healed after 136 s and the split was done after 171. One holder kept the lease from the restart on.
So the restart is bound by the CPU that a JVM's start costs, and [a class-data archive](full-restart.md#options-that-werent-built) is the next thing to try. Allow a run 15 minutes.

## Designs that lost

- **A grace that lasts as long as nodes keep returning** is in fe57e41f. Its limit began anew with each tenth of the cluster, and no partition strayed in a restart of 100 s. But an absent node's partitions are promised
  heirs within 60 s. Without it, a restart of 100 scripted nodes over 75 s leaves 328 of 1,638 partitions on other nodes, to be moved back.
- **Settling by a list of partitions** needs no waiting for an owner's last adoption, but a change's size would grow with the ring, and gossip goes by the number of changes. Not built.
- **A store session of its own for counting** needs a second check of the store's history. Sixteen reads at a time bound what a close waits for just as well. Not built.
- **A persistent watch on all chains** loses events while the connection is down, and keeps sending them when nobody asks. Not built.
- **Giving back exactly a node's former ranges** would undo a split, since its source has had the children too. So they are only preferred.

## Wrong guesses

- That a longer gap between commits costs nothing. It held back the last batch of a restart for a second with nobody left to wait for, which `FailoverTest` noticed.
- That choosing by load first was enough. With 98 partitions the later moves by number brought a second busy one to the same node.

## A question for many machines

One machine is saturated by 400 nodes, so it can't say whether 1,000 real nodes serve all partitions within 10 s of the last one's joining, with no process dying and the lease staying.
`thousand-light.yaml` needs 25 machines of 8 cores for the nodes, three of 4 for the store and the coordinators, and three of 8 for the load, as at 5ad369d.

It ran once, unchanged, at 233a9b62 with `--watchers 1`. **Every promise was kept, and all 20,400,000 appends were read back, but `recovery_s` was missed with 94.6 s against 60.** The column for 5ad369d is an earlier run on other machines of the same sizes.

| after the kill | 5ad369d | 233a9b62 |
| --- | --- | --- |
| the last node joined | about 75 s | 97 s; those on 24 of the 25 machines within 50 s |
| the last partitions were adopted | about 240 s | 98 s, which is under a second after that join |
| the split's cutover | 264 s | 73 s |
| lease holders that gave up | 2 | 0 |
| processes that ran out of memory | 3 | 0 |

The answer is yes, but that figure flatters, since the last join was itself late. What is in the way now:

- **One machine was far slower than the rest.** Its 40 nodes came back one by one over more than a minute. Eleven were evicted when the grace reached its 60 s, and two more after they had joined, as silent for 12 s. The longest wait was 99 s.
  A probe beside the run saw no stall of over 0.2 s on that machine, so it was probably short of CPU. That wasn't measured.
- **A trickle of returns still costs commits:** about 275 in the first 100 s, for admissions, inheritances, adoptions and the split's progress. The scripted restart needs 23, because its nodes return within 10 s.
- **Light traffic isn't cheap.** The servers used 112 of their cores for 40,000 appends a second, and the p99 was 55 ms before any fault. So a restart finds few cores free for its JVMs.
- The 1,000 nodes logged about 4,700 moves to new ledgers in the whole run, with two starts each. The watchers got an answer to 3,919 of 4,082 calls.
