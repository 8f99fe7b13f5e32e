# A follower for a very busy node's log

## The problem

An heir must replay the dead node's log from its last checkpoint. After a freeze it gets a head start, since it is warned while the
timeout runs. A killed process gives no warning, so appends wait for the whole replay. In `quick-failover.yaml` the double kill cost 1,212, 606 and
477 ms, against a limit of 600, and [the time after the close](quick-failover.md#measured) made most of the difference. The replay also grows with every topic
on the node, hot or not.

## Options

| option | verdict |
| --- | --- |
| Checkpoint more often. | Every checkpoint is stored three times, for as long as the records are. It wasn't built. |
| **A quiet node replays the log all the time, in memory.** | Chosen. It is the heir's existing read-ahead, repeated, so it adds no new way to read a log. |
| That node also keeps the topics staged in its own log. | It would save the 30 to 175 ms in which an heir rewrites what it inherits. It would also be a second path to ADOPT, which could miss a deletion. It wasn't built. |
| Several followers, each for a part of the hot range. | A failure would then split a partition that nobody had asked to split. It wasn't built. |

## How it works

A node with 10,000 appends a second or more (`node.follow.above`) gets a follower from `FollowerPlanner`. That is a node on another machine, with
at most a quarter of the writer's rate and with memory for all of its topics. If there is no such node, there is no follower, and a failover works as before.

Ten times a second, `LogFollower` asks the log's bookies how much is durable, and applies the new entries. When the writer is evicted, the follower is
its preferred heir, and has only the last entries to read. Followers name their writers in their heartbeats, so a new lease holder finds them in place.

## Why it is safe

The order of eviction, close and adoption is unchanged, and the follower serves nothing until it has read to the closed end. Three things could
still make a long replay differ from a fresh one.

- **An entry that the close drops.** The follower reads only entries that the writer has stamped as durable, and a close keeps all of those.
- **What the writer forgets without a record,** which is spent tombstones and the ranges that it has given away. An extra tombstone means the same as
  no topic. A range can come back only by an ADOPT, which replaces all that the replay held for it. Both cost memory, so the replay starts afresh every ten minutes.
- **A stale order to follow.** It only makes a node read. Who inherits is decided by the table, and an heir whose replay lacks a range reads the log again.

In 1,000 simulated runs, 343 had a follower, and in 50 one inherited. The build fails if none does. Faults are aimed at both of those moments, and
`LogFollowerTest` scripts a deletion under a follower. In [the audit](audit.md), seeds from 2000 up give followers to nodes with any traffic, and strike writers and
their followers (`FailoverFaults`). Seed 2001 passed with 29 followers appointed, and 351,071 records read back.

## Measured

This is `quick-failover.yaml` cut to 30 s, with the double kill at 27 s. Each run with a follower ran at the same time as one without
(`--setting node.follow.above=0`), on the two halves of an idle 32-core machine, and the halves were swapped for the second pair. Two clusters kept about 25 cores busy and
shared one disk, so these times are longer than one cluster's. Every run kept every promise.

| longest wait, ms | with a follower | without |
| --- | --- | --- |
| double kill | 569, 487, 557 | 1,851, 832, 991 |
| freeze | **692**, 508, 408 | 578, 623, 496 |
| double kill, with ten times the topics on the other partitions | 668, 573, 586 | 1,155, 1,180, 1,343 |
| freeze, with ten times those topics | 508, 598, 541 | 746, 635, 721 |

After a kill, the replay ended 10 to 53 ms after the heir was named, against 390 to 1,273 ms without a follower. After a freeze the follower showed a gain only with the
larger number of topics. It cost 0.2 to 0.6 of the servers' 7 to 8 cores, and it reads the hot log once more over the network.

With the machine to itself, the unchanged workload's double kill cost 367, 338 and 868 ms, and its freeze 395, 377 and 700 ms. The third run had [a very busy host](runs-on-one-machine.md#failovers).

**Ten times the topics still cost a little.** The dead node then has about 90,000 topics instead of 54,000. The replay no longer depends on that,
but the heir writes them all into its own log before it has adopted the last partition. In the freeze, that took 107 to 175 ms instead of 40 to 121. The median wait
rose by about 30 ms after either fault, which is less than the runs differ among themselves. Without a follower it rose by 140 and 190 ms.

## An hour-old ledger

A close starts from the newest durable entry, and a replay from the last checkpoint, so a ledger's age should make no difference. `workloads/extra/old-ledger.yaml` freezes
an owner whose ledger has been open for 58 minutes. We ran it once, beside a copy with one minute of warm-up, so that the two freezes came within 5 s of each other. The machine was
shared and overloaded. At 1,000 appends a second the node is neither hot nor followed, so most of each wait is the usual timeout.

| the ledger's age | close, ms | replayed, MB | longest wait, ms |
| --- | ---: | ---: | ---: |
| 58 minutes | 61 | 1.5 | 991 |
| 1 minute | 87 | 1.8 | 1,016 |

## Limits

- Only a node above the threshold has a follower, and only while some other node is quiet. Elsewhere the replay still grows with the node's topics.
- The follower inherits all of the node's partitions if it has the memory. The rebalancer spreads them afterwards.
- A node gets its follower one to two seconds after it has become busy, and that [takes a few seconds to catch up](worst-second.md#the-second-after-the-split).

## A wrong guess

We had decided against a follower, because the replay took under 150 ms in a quiet run. It takes several times as long when the machine is busy.
