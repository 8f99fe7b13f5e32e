# Operators' procedures in the simulation

## The problem

Upgrades, restores, accepted losses and changes of retention each lost records that could have been kept. The aim was one seeded simulation that mixes them with kept topics, reclaiming and faults, and fails if any of those fixes is taken out.
**That aim is met only in part.**

## What exists

| simulation | mixes | on |
| --- | --- | --- |
| `LossSimulationTest.restoresLosses…`, 20 seeds | Three procedures in any order, each a restore of the newest backup or an accepted loss of disks. Between them come changes of the retention and the reclaim age, splits, moves and kills, under a long-lived and a compacted topic that are being reclaimed. | the core, with a model of the log |
| `LossSimulationTest.restoresAndLosses…`, 10 seeds | The same, with bursts of all twelve kinds of fault around each backup and just after each restore and acceptance. It passed 150 seeds when it was written, and found no bug. | the same |
| `GivenUpDisksSimulationTest`, 100 seeds | Given-up disks, drains, absent nodes and repair. | the real log |

## Which fixes they notice

Each planted bug takes one fix out. The first two simulations were run together, with 20 seeds each.

| planted bug | the mixed simulations | otherwise |
| --- | --- | --- |
| `round-outruns-the-backup` | 12 of 20 seeds fail | |
| `cut-goes-before-its-release` | 13 of 17 | |
| `kept-topics-not-checked` | 8 of 20 | |
| `lost-node-takes-its-batches` | 6 of 20 | |
| `no-checkpoint-after-a-loss` | 1 of 20 | |
| `earlier-holders-not-asked` | **pass** | It names another story of `LossSimulationTest`. |
| `retention-change-keeps-release` | **pass** | It names `ReclaimSimulationTest`. |
| `absent-nodes-lack-everything` | don't run that code | `GivenUpDisksSimulationTest`, 9 of 20 |
| `drained-nodes-lack-everything` | don't run that code | `GivenUpDisksSimulationTest`, 10 of 20 |

## What they lack

| left out | why | what tests it instead |
| --- | --- | --- |
| Upgrades | A simulation runs one build's code, and the bugs lay in another build's bytes. | `DataFolderIT`, `RollingUpgradeIT` |
| A restore on the real log | The log's simulation has no new epoch, and the core's models the chains and disks. So the size limit, the backup's pins and given-up ledgers aren't in the mix. | `SizeLimitTest`, `ReclaimedLedgerTest`, `BackupIT` |
| Forecasts and confirmations | They are in the admin API and the command, and the simulated operator always confirms. | `RetentionOrdersTest`, `KeptForecastTest`, `BackupIT` |
| A move of the store, and a fork | The procedures are in `server/store`. | `BackupTest`, `StoreMovesTest` |
| Faults while the disks are being lost | The story picks the lost entries while the cluster is at rest. | `GivenUpDisksSimulationTest`, in part |
| Read errors on a last copy | No story combines them with given-up disks. | `UnreadableCopyTest` |
| BookKeeper, and what Kafka's clients make of gaps | Neither is simulated. | `BookKeeperExpiryTest`, `RecordReaderTest` |

The most useful next step is a new epoch in the log's simulation, since most of the later bugs lay between the chains and the disks.
