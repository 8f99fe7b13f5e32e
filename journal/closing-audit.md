# The closing audit

The problem was that the documents promise far more than at 5ad369d, and that several of the new promises had never been checked on real processes by anybody but their authors.
An independent tester, who wrote none of the product's code, listed the promises, recorded what clients sent and got under faults, and checked the record against each.
[The earlier audits](audit.md) describe the clients and their rules. The machine was shared, with a load of up to 140, so no promised time was checked.

## What was added to the audit

`lab/episodes.sh` lists the episodes. Its seeds from 100 up have six nodes in three zones and a lease of 5 s, and every third of those delays gossip by up to 6 s.

| what had no check | how it is played | how we know that it reaches its target |
| --- | --- | --- |
| The three failures of large clusters, beside the new features | `stall`, `rings` and `split-restart` | Each run prints the split's progress and the fence before and after, and how many rings the nodes were using at each look. |
| Zones | `zone` pauses one, cuts it off, or gives all its nodes old or empty disks. `two-zones` loses a second. | The cluster must serve before the fault is undone. |
| A feed's notices, refusals and restores | `feed` cuts the nodes off from each other, and writes on after a backup. | One run had 595 notices. Another was refused after 269 MB, and gave 1,678 offsets out again. `FeedRulesTest` breaks each rule. |
| A change of the retention that an owner hears late | `retention` strikes an owner, and sometimes the lease holder, within 60 ms of the request. | Every start that a reader is told is held against the retention's history, which `ShortSpellsTest` tests. No run was made without the fence. |
| Held requests | `hold` diverts every Kafka connection through a relay, which keeps one request in 25 for 3 to 8 s. | About 330 are held in each episode. Clients give up after 3 s. |
| A power loss | `power` shuts an ext4 volume down under all servers. | A file lost its unsynced line in the same way. Direct writes survive it, so it doesn't test a disk's own cache. |
| Transactions of tenants and of groups with members | Eight of the twelve producers have a scoped token with a write rate, and a stranger tries to fence them. Three members copy a topic, and sometimes stall until they are expelled. | The copy must equal the original. |

## What was found

| what was wrong | now |
| --- | --- |
| librdkafka was told that a committed transaction was aborted. | [Fixed](bugs/abort-confirmed-after-commit.md) in 2be19f4a. |
| After a restore, a kept topic that had lost part of its index stayed unreadable, and nothing expired. | [Fixed](bugs/old-backup-stops-expiry.md) in a7354b00. Its author found it at the same time. |
| librdkafka's transactions can fail although they have time left. | [**Open**](bugs/rdkafka-transactions-fail-under-faults.md). |
| The zones' page said that the return of either of two lost zones is enough. One that has restarted waits for the other, as the guarantees say. | The promise was narrowed, and `two-zones` now pauses the first zone instead of killing it. |

In runs with `hold`, the audit no longer blames the cluster when librdkafka aborts over a broken handshake. A second tester found that as strict only if the same episodes are also played without `hold`, as seed 114 does.

**The exemption for an old backup** had been widened to four topics that weren't kept yet, and nobody had checked that. It is sound, since the run sets a reclaim age and the backup guide then warns of the same loss for every topic.
But it excused any loss in any topic that isn't compacted, whereas the promise is that owners log exactly what is lost. Each missing offset must now be in such a line.

**The audit had two mistakes of its own.** A wait that ran out while no status could be had counted as an episode cut short, so the run that met the zones' limit printed `PASSED`. It now fails.
And `shed-restore` had come to leave its added node stopped.

## The runs

Each was made once, with transactions switched on. A run is named by the clients, the seed and the episodes for `lab/episodes.sh`. These had the product of b5434b01:

| run | result |
| --- | --- |
| `lab/audit.sh 130 4101` | passed: 289,967 records read back |
| `feed` 51 `lag,keep,restore,flood`, and 52 `lag,lag,keep,restore,restore` | both passed; the first drew no notice, since its cut also stopped expiry |
| `retention` 102 `shorter,longer,shorter-edit,longer,rings,shorter,longer` | passed: 2,935 starts, and four or five rings in 30 of 186 looks |
| `transactions` 101 `hold,power,zone,stall` | passed: 18,202 writes |
| `family` 105 `two-zones,zone,zone,rings,split-restart` | nothing lost, but **it didn't serve** after one of two zones had restarted |
| `kept` 104 `keep,rewrite,zone,calm,lossy-restore,power` | **unfinished**: the lost index |
| `transactions` 108 `rings,hold,split-restart,two-zones,hold` | **failed**: the confirmed abort |

These came after the fixes. Relays that wait for a slow owner, and new weights of load, came later, and only the last run has them.

| code | run | result |
| --- | --- | --- |
| f7b1e868 | `stalled-coordinator.yaml` | passed: 2,500,000 appends, and two stale writes rejected |
| f7b1e868 | `slow-gossip.yaml` | promises kept for 1,255,500 appends, with four rings at once. **Its worst wait missed the limit:** 713 ms against 300, at a load of over 100. |
| f7b1e868 | `full-restart.yaml` | passed: 1,250,000 appends |
| f7b1e868 | `lab/audit.sh 120 4203` | passed: 334,530 records read back |
| f7b1e868 | `lab/audit.sh 80 4106`, on BookKeeper | passed |
| f7b1e868 | raw requests and stock clients through a delaying proxy, by a script outside this repository | passed: 221,803 events and 96 ring versions |
| f7b1e868 | `kept` 104, as above | passed: 88,129 records. 80 partitions were trimmed as advised, and 42 lost only what was logged. |
| f7b1e868 | `kept` 18 `faults,keep,shed-restore` | passed: 37,771 records |
| f7b1e868 | `family` 111 `two-zones,zone,rings,stall,faults` | passed: 98,571 records |
| f7b1e868 | `feed` 53 `lag,keep,restore,flood` | passed: 422 notices |
| f7b1e868 | `retention` 117 `shorter-edit,longer,rings,shorter,longer` | passed, with four or five rings in 21 of 139 looks. But nothing expired, so it says less than seed 102. |
| f7b1e868 | `transactions` 114 `rings,split-restart,two-zones,power,gateway,stall` | passed: 23,439 writes |
| f7b1e868 | `transactions` 108, as above | **failed**: the open bug. No rule about records or offsets was broken. |
| 8ff7e1c5 | `lab/audit.sh 70 4302`, with relays and expiry | passed |

## The promises

The verdicts are for f7b1e868. A promise *held* if no recorded answer broke it.

| promise | where | how it was checked | verdict |
| --- | --- | --- | --- |
| An acknowledged append stays readable at its offset and in order, and a retry is stored once. | guarantees | The three workloads and the audits read back what was acknowledged. | held |
| A node on a stale ring refuses, with three or four rings in use. | guarantees | `slow-gossip.yaml`, `rings`, and the rule that only owners acknowledge | held |
| Ring versions only increase, also when the lease holder stalls for 8 s in mid-split. | guarantees | `stalled-coordinator.yaml`, `stall`, and each audit's history of commits | held |
| A split is completed or aborted within its bound. | guarantees | Each audit looks at each split several times a second. | held; the longer bounds under repeated faults weren't timed |
| A full restart keeps the ring, also at 60% of a split with the store out of reach for some. | guarantees | `full-restart.yaml`, `split-restart` | held |
| A kill, pause, cut, or an old, empty, full or damaged disk costs no right answer. | guarantees | `lab/audit.sh`, with jumping clocks | held |
| What is acknowledged has been synced. | guarantees | `power`, under kept topics and transactions | held |
| Readers get no gap, repeat, wrong byte or stale end from the new path for reads. | reading | Tails, readers from the start, Java's consumer and kcat in `lab/audit.sh`, and readers from any offset in `transactions` | held; backlogs of gigabytes weren't read |
| A change that its client gave up undoes nothing. | kafka-protocol | Raw requests through a delaying proxy, and the audit's repeated deletions and edits | held |
| Groups lose no commit, topics' partitions and settings change whole, and lists are whole or fail. | consumer-groups, topic-partitions | `lab/audit.sh` and the raw requests | held |
| A gateway keeps all of these. | gateway | About half of the clients use gateways, which are killed and paused. | held |
| Scopes, topic quotas and revocations hold under faults. | security | `lab/audit.sh`, `family`, and the stranger in `transactions` | held; rates were in force but not measured |
| A cluster outlives one zone, and the third of three has every record. | zones | `zone` and `two-zones` | held, once one sentence was corrected |
| The rebalancer's moves are as safe as any. | load | It moved partitions in most runs. | held; the weights and how even the nodes get weren't checked |
| A kept record goes only if it is trimmed or replaced, and no deleted key returns. | compaction | `kept` | held |
| Nothing expires early, whatever the clocks do and however late an owner hears of a change. | routine | `retention`, and even seeds of `lab/audit.sh` | held |
| A restore loses only what it warns of, names that, and lets expiry go on. | backup | `lossy-restore`, `shed-restore` | failed on b5434b01; held after the fix |
| A carrier's records reach their members once and in order, or are refused whole. | many-topics | `family` | held |
| A feed has each record once or a notice, holds appends back at 256 MiB, and goes on after a restore. | many-topics | `family`, `feed`, `transactions` | held |
| Transactions are atomic, isolated and fenced, and their outcome is reported truly. | transactions | `transactions`, with the switch on | failed on b5434b01; held after the fix |
| No split or fault aborts a transaction. | transactions | `transactions` | held for Java; **fails for librdkafka** |
| The four promises hold on stock BookKeeper. | bookkeeper | `lab/audit.sh` with `ENGINE=bookkeeper` | held |

**These weren't checked here:**

- Every time in the guarantees and the zones' page, and anything at more than 24 nodes.
- That deleted records leave the files within twice the reclaim age. Only `ErasureIT` searches the files.
- Upgrades, forks, operators' mistakes, hostile input and limits on memory, which have scripted cases of their own.
- Sarama, kafkajs, kafka-python and the frameworks.
- On BookKeeper: zones, kept topics, families, transactions and restores.
- A feed's notice for an oversized record, and what a feed has of the records from just before a restore.
- Transactions under wrong clocks or across a restore.
