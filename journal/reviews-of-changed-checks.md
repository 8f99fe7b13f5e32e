# Reviews of changed checks

A changed check must be as strict as the one that it replaces. This is a model's independent review: the model wrote none of the changes that it judged, and judged them by reading.
It covers existing tests from b97a09d1 to c95c9bbf, with 777b8052 and 625fffb2, and the lab's audits since af9bb1b. Changes that only add a case or follow a signature aren't listed. Nobody else has reviewed its own repairs.

## Narrower

| check | how | outcome |
| --- | --- | --- |
| `lab/upgrade.sh` | The clients that delete and edit rest during each roll at level 1. Nothing there checks such changes in a mix of builds, or that a refused one does nothing. | Mended. They keep asking, and are excused only from progress during the roll. `SingleChanges` checks that a refused change did nothing. Those clients couldn't do that themselves, since in a mix one of their earlier attempts has nearly always gone unanswered. One run from 5ad369d with seed 2 passed, with 1,189,408 records read back and over 560 refusals checked. Two before it failed by mistakes of the new check: it asked for ends that the audit's rules knew nothing of, and it didn't expect the documented refusal at an old gateway. |
| `LogAudit` | A whole copy needn't have the entries in a hole, and most simulations took any hole on trust. | Mended: no hole may cover an entry that a remaining disk has synced. No bug was planted to try that. |
| `WideFetchTest` | It stopped checking high watermarks. | Mended. |
| `FetchRouterTest` | `leaveBehind` and one case allow 310 ms for an answer that was due at once. | Each case now demands either no wait or exactly 300 ms. Only a reader that needs every partition waits, which is [the cost of a fix](bugs/home-gives-no-high-watermark.md). |
| `ClientTest` | A client that asks in version 4 and isn't Sarama is no longer shown to get no home. | The row is back, with the home that the same fix gives it on purpose. Six new cases show who gets none. |

## As strict, or stricter

| check | why |
| --- | --- |
| `ClientFault`, `ProduceScript`, `ReusedSequenceTest` | They demand a refusal and one copy where they expected a duplicate. A new epoch with new records must still be stored. |
| `ProducerMemoryTest` | The marked case had a new epoch and a new timestamp, as a healthy producer's batch has. It now retries as kafkajs does. A retry with both new is still stored. |
| `MachineHealthTest`, `RoundsTest`, `TopicLimitTest`, `GroupSharesTest`, `GivenUpWriterTest`, `ReclaimedLedgerTest` | What is fixed is asserted, and what is left has a marked case. |
| `SwallowedBugsTest`, for a marked case of `WatchdogTest` | It demands a halt in six places. Its futures have the guards attached, so it doesn't show that a future without one halts the process. |
| `StartingPointsTest` | One heartbeat went from a case, which still demands a refused attempt and exactly one more. |
| `GatewayIT`, `HomeNodeIT`, `MigrationIT`, `FormerCoordinatorIT`, `DescribeTopicsScript` | Each demands more: an error beside -1, order, a group that is left out by default, a marked case, one more setting. |
| `SlowRewriteTest`, `ZoneLoss`, `SecondSiteIT`, `BookKeeperLogsTest`, `SizeLimitTest`, the fake disks | Code moved, or gained an option. Existing cases keep their bounds and seeds. |
| `LogExamplesTest` | The kind that it excuses has `EarlyNodeExamplesTest`. |
| `two-zones`, `TransactionWriter` | The first zone is killed every second time, except for its store member. Broken handshakes are no longer excused. |
| the script `huge-record-wedges-feed` | It waits for partitions to settle, so that it kills the feed's real owner. Its verdict is unchanged. |
| the script `deletion-overtakes-new-feed` | All 200 trims must be confirmed. A repeated trim comes later, but the deletions race as before. |
| the script `migrated-group-skips` | Its load and verdict are unchanged. It follows the guide's new steps, so it says nothing of a migration without `cleave mirror offsets`. |
| the script `size-limit-counts-spares` | Its volumes are larger, since a small one no longer has files that are kept as spares. It still demands two spares on each node, and its load and verdict are unchanged. |
| the script `size-limit-held-up-by-quiet-log` | It asks for metadata without a client id, so that it is shown the owners and not a home. Its load and verdict are unchanged. |
| the script `late-offset-delete` | Its client repeats a deletion that timed out, which the gateway no longer does. Both calls must still succeed, and its verdict is unchanged. |
| the script `late-delete-records` | Its appends have a connection of their own, and make a new one after an error. They must get the same offset, and its verdict is unchanged. |
| the script `cached-rot-never-repaired` | It too asks for metadata without a client id, and nothing else differs. Its author ran it on 3aceeb6, where it shows the bug, and another model read it. |
| the rig of the scripts in `stress` | It greets on a secure connection too, as it did on a plain one, for the same reason. No verdict changed. |

The replaced scripts were only read. This review didn't run them on the builds that had their bugs.

`LeaderChangesTest` was deleted, and `NewLeadersTest` has its marked case. The two weren't compared case by case.

## Checks that had been weakened earlier

| check | now |
| --- | --- |
| A flood of 70,000 commits | `CommitFloodTest` has it again, with work measured by allocation. It failed at first, [for a bug](bugs/commits-grow-dearer.md). Its held commits would change an offset, since one that changes nothing is now served, with or without a flood. |
| A deletion of 100,000 groups | `WideChangesTest` checks its answers again. **Linear work is not shown.** A bound of twice the bytes for each group failed: 37.9 KB, against 12.0 KB for 2,000 groups. A profile put the excess in checkpoints of the tombstones. That bound isn't in the test. |
| The stamp of a replayed receipt | `FeedExamplesTest.aReplayedReceiptGivesItsMemberANewStamp` fails when the replay keeps the old stamp. |
| The bounds of `KeptSimulationTest` | Cleaning has its plain 90 s again, and took at most 54 s in 1,200 seeds. Rounds keep their allowance for reads: five of those seeds took 31 to 43 s, each reading over 11,000 records one at a time. |
| `two-zones`, and the excuse for broken handshakes | Both are put back, as above. The note that came with them spoke of five more changes without a second review. It didn't name them, and **they were never identified**. |
| Drained nodes in the simulations of an older store | [Undone](bugs/older-store-passes-weaker-checks.md), by a fix to the system. |
| `ForkBesideOriginalTest` and `DisksIT` | They show a running coordinator's check and a first start on a full disk again. Those two changes were read for this page, and are as strict as the originals. |
| A tester's two unreviewed fixes, to [the watchdog](bugs/session-end-stops-node.md) and to [lists of groups](bugs/group-list-empty-after-short-eviction.md) | Read for this page, and no fault was found. The first spares only ZooKeeper's own threads, and the second can only make more nodes give their groups. |

`ErasureSimulationTest.faultsDelay…` is new. Its first draft used the bound for moves, three eighths of the retention, and failed in 5 of 6 seeds. The manual adds an eighth for each change of owner, and the time when nobody serves,
so the test now does too. It passed 100 seeds, and fails in 3 of 6 if the stored ages are dropped. With frequent faults that bound is loose: an owner that changes within every eighth of the retention, or within 10 minutes if that is less, counts no time at all.

## A later review

Another model, which wrote neither change, judged these two.

**`ReplayAudit` lets a replay date a producer's last write a second later. The product is right, and the check stays.** With the old check, seed 100779 of `FamilySimulationTest` fails by that one field alone: 1800000038 against 1800000037.
An owner dates a write as it serves it, but the log has only the time at which the entry was sealed. Equal dates would need a time in each record. The check still fails for an earlier date, which is the harmful direction, and for one that is two seconds later.
Every use of the date was read. A later one keeps a producer longer, widens by a second the minute in which a doubtful retry is refused, and shows in DescribeProducers. None lets a retry be stored.
The check is stricter than the product: an entry that stays open for over a second, behind stalled writes, could fail it without a bug.

**Five rigs ask for metadata without a client id. That hides nothing that their scripts are meant to show.** They are those of `kept` and `storage` in the newer findings, and of `control`, `security` and `storage` in the older. This was judged by reading.

- Their scripts take the leader for the owner, in order to kill it, damage its disk or write to it. With an id they are shown [a home](home-nodes.md), and would aim at the wrong node. Without one they get the answer that they were written for.
- No script there gives a Metadata request an id of its own choosing, and all other requests keep their ids. No verdict changed.
- They no longer pass through a home, so they say nothing of homes. That includes the Metadata request with 500,000 tags in `odd-requests`. `HomeNodeIT` and the clients' own tests cover homes.
- A home is a right answer for a client that keeps one id. **One that asks for metadata under one id and appends under another is refused for as long as its home isn't the owner,** since a home serves only the ids that were sent to it.
  The rig of `kept` did that, with a new id for each request. It takes a client that names no software, and no supported client is known to change its id.

## Changes that came with format level 7

A model that wrote none of these read them, up to 37ed67b88.

| check | verdict |
| --- | --- |
| `ci/transactions.yaml` | Its traffic went from 12 to 30 s while its floor stayed at 700 transactions, which fell from 84% of those due to 35%. Mended: the floor is 1,670. |
| `NewLeadersTest` | Narrower. The case in which a new owner would refuse the first batches went with its safeguard, which mattered beside nodes of dd0c27e. The known issues now say so. |
| `CrowdedTopicIT` | Narrower. The case of a forgotten producer's old records was pinned to level 6. Its author has since added a case for level 7 to `PushedOutTest`, which wasn't reviewed. |
| `HomeNodeIT`, `SlowOwnerTest`, `ExactCopiers` | Stricter: no client is excused in a move, a frozen relay is left sooner, and the whole original is read. |
| `TopicLimitTest`, `ProducerMemoryTest` | The same limits in bytes, with counts that follow the smaller topics and producers. |
| `LateTransactionScript` | It poses as librdkafka 1.9, since 2.0 now gets a new epoch after each abort. `AbortFault` plays both. |
| `StockJavaIT`, `TopicAdminIT` | They demand the refusal of too long a timeout, where they demanded that of any transaction. |
| `FakeLog.lostToRestore` | It follows `EntryReader`, and only in searches. |
| `ReusedSequenceTest`, `TopicTest` | Stricter. A marked case now demands success, and what is left of its bug is marked in `RenumberedAfterReplayTest`. A least size became an exact count. |
| `WireIT` | It greets as Java's client, since only that is still told the new leader in a refused fetch. |

## Changes that came with format level 8

A model that wrote none of these read the tests that changed between f905b61 and 3585f3f: those of the hand-over, relief, storage and the audit's harness. It didn't read those of logins, the consumer protocol and the lab's reports.

| check | verdict |
| --- | --- |
| `FaultReportsIT` | As strict. It awaits the same four reports. The pace is lifted before it awaits "no progress", so the cut and not the pace must cause that. |
| `SheddingTest`'s bound on ring versions | **Looser, twice:** from 12 to 100 and 105, and then to 170 and 185, each time to about a fifth above what the new policy did. Emptying slow machines is new, and takes nearly a version a second. The bound of 12 changes of the hot range and the ban on evictions are as they were. The old bound can't come back while machines are emptied, so this now only catches growth. |
| `ProducerMemoryTest`, `WaitingFamilyTest` | The same assertions, with relief off, as it was before. |
| The lab's `ci` workloads, `MaintenanceIT`, `GatewayFaultsIT`, `SlowMachinesIT` | The same, with relief off. So the build plays none of those faults on the configuration that ships. The upgrade tests and a sixteenth of the simulation's seeds do have it on, and those seeds get fewer faults than they did. |
| `TableRules` | As strict without a restore. After one, splits may go back to the last look before the backup, and no further. |
| `ConsoleIT` | As strict. It waits for a topic to exist before it looks for it. |
| `HandoverRulesTest`, `PriorArtTest`'s bugs 8, 15 and 16, `ContinuationTest` | Stricter: they play both ways of catching up. |
| `PriorArtTest`'s full restart, `HeadStartTest`, `SplitLifeTest` | **Narrower, with the design.** They showed that a copy resumes. Now the recorded progress must not fall and the source must not be asked for its topics, but the log is read again. |
| `FoundBySimulationTest`, `GarbledSplitFuzzTest`, `SlowCopyTest`, `LatencyTest`, `OversizedGroupTest` | As strict. They hide the log, so that the pull which they are about still happens. |
| `TableAudit` | It lets the policy pass a settled parent on in mid-split without a closed log, as a cutover may. The check for two accepting owners is untouched. |
| `LogAudit`, `HealthRule`, `DiskOperator` | An uploaded ledger counts as whole, which `UploadRule` checks instead. A pack may expire at any age, but only through a round. Ordinary logs have their old rules. |
| `PackCostTest` | Slightly narrower: it counts a pack's archive records, uncompressed, where it counted all its bytes. |
| `CopyPaceTest`, deleted | Its class is gone. An operator's pace is checked by `ContinuationTest`. Large, busy ranges are pulled again, and [`GentleCopyTest`](#the-last-changes-at-level-9) checks how much they ask of their source. |
| `LeaderChangesTest`, deleted | Its class is gone. `PassingSimulationTest` and `ConstantMovesIT` check the order itself, and `NewLeadersTest` the case in which a former owner still refuses. |
| `ci/consumer-group.yaml`, `ci/transactions.yaml`, `ci/stock-clients.yaml` | No easier. The faults are the same, the traffic is 30 s, and the floors grew with it: 100 commits in 14 s became 215, and 700 transactions in 12 s became 1,670. |
| `ci/store-pause.yaml` | Its traffic could end before its last fault was due, which fails the run for no bug. This reader lengthened it from 14 to 30 s, with the same faults and expectations, and another found it as strict. |

**Promises since dd0c27e.** Each sentence that had changed in the users' pages was compared with its successor. These got narrower:

- A producer without idempotence could be reordered by a long freeze or a stalled network, when connected directly. Now a crash or, rarely, a move can do it, and kafka-python has done it through a gateway.
- Each new coordinator gave a group's members a full session. Now only the first does, so that moves don't keep a dead member.
- With a zone down, "any node can be restarted" now excepts store members. The old sentence was wrong.
- Builds before dd0c27e need a full stop to upgrade.
- Fifteen bugs are new among the known issues.

Some had only been dropped in a shortening, among them that a paused restore changes nothing when it wakes, and that a fork refuses the original's store. They are back.

## Changes that came with format level 9

The same model read these as they were handed in.

| check | verdict |
| --- | --- |
| `ParticipantRulesTest` | Stricter: a marked case now demands the fix. |
| `Simulation`, `ClusterShape` | Some seeds gain logins, transactions or spare nodes, and none loses a check. |
| `OwnLogTest` | The same assertions, at the new limit of eight unanswered writes. |
| The simulations of families, losses and reclaiming; `UnreadableRecordTest`, `ReplayAudit`, `ObjectStoreIT` | As strict. Owners write packs by default, and the runs that had them now go without. |
| `ReclaimedLedgerTest`, `ScriptedCluster` | The same assertions. The first waits for a close's third copy before it deletes the ledger. |
| `ServerProcess.pause`, `AppendRouterTest` | As strict. A pause stops the sentinel too, so `FrozenOwnerIT` and `UnreachableOwnerIT` see what they saw. A workload's pause of one process leaves it running, which is milder for direct clients. |
| `SheddingTest`, `NoisyOwnersTest` | The same limits through a shared helper. One bound on changes fell from 33 and 36 to 30. |
| `IdleReadersTest` | **Slightly narrower.** Its idle crowd is shown a missing topic, so it no longer shows that a change which leaves a topic's view equal is cheap. |

Packing every topic was the default for half an hour, and this review found that it narrowed three promises for a cluster with no settings. Any backup but the newest could lose records of any age, a later size limit spared what was packed,
and `topic undelete --emptied` reached only an hour back. Packing is now the operator's choice. `RoundsTest` and `ReclaimSimulationTest` ask for it, and are as strict.

## The last changes at level 9

A model that wrote none of the product read the existing tests that changed after 80a350a. It didn't run them.

| check | verdict |
| --- | --- |
| `SplitAudit`, with `RepeatedCopies` | **More lenient in one history, and rightly.** A destination that runs dd0c27e [copies again at the operator's pace](bugs/paced-split-seems-to-stand-still.md). Only the kept count divided by that pace is excused, and only after a later build's count. A destination of this version, or a split without a pace, has 45 s as before. The new check couldn't judge the run that had failed, whose history wasn't kept. |
| `GentleCopyTest`, for `CopyPaceTest` | It has the same three numbers of ways, and counts real pulls where the old test did arithmetic. It checks that destinations share one pace, the size and number of pulls, and that a lifted pace ends. The old cases on choosing a pace from the load have no successor, since that rule is gone. |
| `TransactionWire` | **Slightly more lenient.** A scripted write that is sent back with a retriable error is repeated twice at most, as clients do. The third answer is compared with Kafka's. So `KafkaOracleIT` would no longer notice a node that always sends a first write back once. |
| `DirectProducer` | Stricter. Every second batch ends at its predecessor's timestamp, and the others still have later ones. |
| `CompanyClients`, `LoginPort` | No check is gone, and certificates and passwords are new. Changes of allowed identities come twice as often, but only a third of them concern OAuth. |
| `AbortInAMoveIT`, `RefusedAdditionTest` | They came after 80a350a, and went again with the mechanism that they tested. `TransactionLink` and `TransactionalWriter` are as they were. |
| `MockProvider`, `ConsoleIT` | Stricter. The provider's keys begin with a byte order mark, and the console must name a token's wrong right. |
| `ConsumerProtocolTest`, `RecordCutterTest`, `LoneNode`, `ScriptedCluster`, `FakeLogs` | They share a helper, follow a signature, or gain an option that is off. |
| `lab/promises` | Stricter, by new checks and faults. Each planted fault is now judged in a forked process, and one that is missed or throws still fails the run. |
| its planted faults | A planted loss now drops every copy of a record that was stored twice, since dropping one lost nothing. The runs with a real loss pass only if that very loss is found, which is stricter. `planted-history` no longer plants faults in its record too, but the other runs of that scenario do. |
| `workloads/extra/storage-cost` | It measures, and has no limit. It now leaves two background threads out of a replay's reads, so its figures can't be compared with the earlier 5.0. [The new table](packing.md#reading-packs-from-the-disks) counts both commits in the new way. |
