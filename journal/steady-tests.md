# Tests that can't fail by chance

**The problem.** The suite passed here and then failed once in CI: a standby coordinator's history lagged a change that
had been confirmed. That was a fault in the server, and is fixed. It also showed that one green run says little, so
every test that uses processes, sockets or the clock was read for races, and the suite was run on overloaded cores.

**What was seen.** No test failed in two runs, but after one the tests' JVM took over 30 s to exit. It was waiting, through
`Process.onExit`, for a sandbox that had long ended. In JDK 17 that goes by the process's id, which something else had by
then. The same could have hung a network fault or failed `PartsIT`, so nothing uses `onExit` any more.

**What else was changed.** All of these were found by reading. None had been seen to fail.

| the race | tests | now |
| --- | --- | --- |
| SIGSTOP returns before the threads have stopped, so a "frozen" node may still answer | `LateDeletionIT`, `FrozenOwnerIT`, `StaleNodeIT` | `ServerProcess.freeze` waits until they have |
| the shortage of copies may be over before the test looks for it | `LostMachinesIT` | it looks from the kill on, and joins the appends afterwards |
| a first write that takes 400 ms moves the log to a spare bookie, where the test counts on one ledger | four of `BookieLogsTest`, two of `RepairTest` | the spare nodes join after that write |
| the writer may leave a paused bookie before the test's entries are saved | `BookieLogsTest.theWriterLeaves…` | the store is held until they are |
| the oldest log's name depends on how many elections the founding took | `StoreDisksTest.anOlderLogFile…` | it takes the oldest that is there |
| a connection may be lost between connecting and reading | `ControlPlaneIT.bugs24And25…` | it reads until the store answers |
| a server counts as started before it is tied to the lab's life | `WorkloadsIT.leavesNothingRunning…` | it counts only JVMs |
| a node that is held up for a second is evicted, in a test without faults | `StockJavaIT`, `KcatIT`, `SecurityIT`, `ConsoleIT` | `node.timeout` is 10 minutes there |
| Metadata gives an owner 300 ms, and a listing 1 s; Kafka's admin client and kcat don't ask again | `StockJavaIT`, `KcatIT`, `WireIT` | the tests do |
| a standby isn't up yet, or a cold TLS handshake takes 2 s | `SecurityIT` | it waits for both |
| the previous test's load still counts | `OperatorIT` | it waits for the advice |
| a refresh moves a button between aim and click | the browser's tests | a click is repeated until it hits |

One more did fail, when the suite was first run on two cores. `DisksIT.corruptedFilesAreNeverServed` found no file of
records to damage, since a small bookie flushes only every 10 s and the drill had got there in 5. It now waits for the
flush, and its damage and checks are the same. (Since bookies [stopped flushing](bookie-files.md), it restarts the node
cleanly instead, which writes out the index.)

**Repeating a test on a busy machine** (`.ci/stress`) later found three faults in the server that single runs had mostly passed over. None of these tests was changed.

| test | failed | cause | afterwards |
| --- | --- | --- | --- |
| `GatewayIT` | 3 runs of 16 | A node that had been paused [refused a new client](requests-after-a-pause.md). | 48 of 48 passed |
| `RollingUpgradeIT` | 1 run of 6 | An outdated coordinator heard the raised table from a peer just before it read the store. It logged a Java exception ahead of its real refusal, and now says in words what the peer sent. | 12 of 12 passed |
| `FaultReportsIT` | once, and once more in a probe of that step | A node with a 64 MiB heap ran out of memory below its limit on topics. In the probe's heap dump the JIT warm-up, which waits for spare CPU, was running just then, with nodes and topics of its own. A heap under 256 MiB now does without it. | The probe passed 8 of 8, with at most 48 MiB live. |

**What was left.** Fault tests keep their limits, timing, workloads and seeds, so some chance remains.

- A fault aimed `at_phase: cutover` must land within the phase, which lasts little more than the 50 ms for which the
  coordinator gathers adoptions. Running a workload again after a miss would hide nothing, but it is one step from running
  it until it passes.
  Holding the taker or the store until the fault has landed would make the hit certain, but would change the timing that is
  being tested. On two cores of an overloaded machine, `node-loss` and `stalled-coordinator` hit in all of five runs each:
  load stretches the phase as well as the lab's reaction.
- `MaintenanceIT`, `ControlPlaneIT` and `WireIT` demand that no node is evicted by mistake, with the usual timeout of 1 s.
  A timeout of minutes would remove the chance, and with it the meaning of "nobody was evicted".
- A user's `kcat -C` that starts while its topic's owner is silent ends with "Leader not available". Saying that the topic
  exists without having heard so would be a guess.

## A limit on the clock beside the simulations

`TopicLimitTest.aCrowdOfProducersIsNotSearchedAgainForEachRefusedBatch` takes 7 s alone, and exceeded its limit of 60 s in two of five full builds. The first was put down to other jobs on the machine,
which was a wrong guess, since the second had none. The build's own simulations keep about a hundred threads busy. The same limit now applies to the CPU time of the test's thread.

## Four appends that were never answered

The consumer group's workload failed once, in a full build of b97a09d1 on another machine. Every promise held, but each of four Java producers gave up one append. Only the end of the lab's output was kept.
It shows that the run lost about 60 s while its topics were first written, before any fault. The producers logged nothing for at least 28 s of those, and then three logged in the same millisecond.
A Java producer gives up after waiting 60 s for a new topic. That build's lab also took a minute and a half longer than usual, although its other modules were quicker.

| tried during the first writes | result |
| --- | --- |
| the nodes and the store frozen for 28 s, with and without the gateway | passed |
| every server's first sync delayed by 9 s and by 35 s | passed, with the same `LEADER_NOT_AVAILABLE`, but every 2 s |
| the nodes and the store frozen for 62 s | failed, with warnings every 20 s |

None of these was silent, so the guess is that the machine's disk stalled for a minute and held the lab's own process too. It isn't proved. The test is unchanged, and the lab now logs why a client gave an append up.

## A command that timed out on an overloaded machine

`SecurityIT.theHistoryNamesTheCaller…` failed once, because a coordinator didn't answer `cleave partition move` in time. That build shared 32 cores with other work, at a load of 180, and its classes took up to four minutes each.
The coordinators logged nothing. The load is the likely cause, which isn't proved, and the test is unchanged.

## Failures that explain themselves

Three of five commits that had passed the whole build failed it on another machine, and only the last lines of those builds were kept. Maven repeats each failure's message there, but not its suppressed exceptions,
which had the servers' logs, nor the audit's findings, which went to standard output. So `ExplainFailures` now replaces an `*IT`'s failure with one whose message has the gist, and keeps the first as its cause.
Printing from a listener at the end of each test JVM was the other option, but that would land among the other classes' output, minutes before the end.

The slowest sync comes from a probe in the tests' JVM, which syncs one byte four times a second. The servers' own metrics would be nearer to the truth, but a killed server takes them along.

## A kill that fell after the traffic

`ci/consumer-group.yaml` and `ci/stock-clients.yaml` kill a node 8 s after their split is done, and the lab gives an event up when the traffic ends. With 14 s of traffic, a split that took over 5 s failed the run although every promise held.
That was a limit on speed which nobody had meant to set. The traffic now lasts 30 s, and the events and expectations are the same. The group is also watched for about 20 s after the kill instead of 4, so a late rebalance now counts.
Traffic that lasts until the last event would leave no margin to choose, but every part of a run computes its schedule from the duration beforehand.

## An audit that read back two records

With seed 2 the retention is 15 s, and one passing run had 2 of 130,000 records left to read back. Every verdict now says how many were read back. `AuditIT` demands all, and so does
`AuditWithFullReadBackIT`, which plays the episodes of seed 2 without expiry.

## A pause that missed the cutover

`ci/stalled-coordinator.yaml` failed once, at a load of 87 with 10% of the CPU time stolen, and with a lower priority than a full build beside it. The coordinator committed the cutover, and the adoption 225 ms later.
The lab's pause landed 73 ms after that had been drawn up. Every promise held. This is the race that is listed under "What was left", and it is the first time that it was seen to be lost.
Four workloads have it: `stalled-coordinator`, `node-loss`, `bookie-loss` and `store-pause`. They are unchanged. A hand-over that is quicker than today's will need a way to hold the phase open until the fault has landed.

## Each class's record

A class that isn't named here passed every time that it ran. The first build was ended after six of its classes, and the second ran all 100.

| commit | the machine | failed | cause |
| --- | --- | --- | --- |
| 2fe91554 | load 220, from other work | `FaultReportsIT` | The product: [a small heap ran out](bugs/small-heap-has-no-room-for-its-limit.md). |
| | | `FullDisksIT.oneNewNodeMakesRoomOnFullDisks` | Starvation. No disk was full yet, reading 239 bytes from memory took 1.3 s, and two nodes were evicted as silent. One failover took 6 s, and the test's client waits for 5. It is unchanged. |
| | | `WorkloadsIT`, the consumer group | The test: its kill fell after the traffic. |
| 932a811c, six classes | load 87 | `WorkloadsIT`, the stalled coordinator | The test: its pause missed the cutover. |
| f111fd14 | alone | `FirstStepsIT` | Not chance: the archive had grown past 70 MB. |
| | | `DashboardIT` | A new query, `cleave_node_slow`, drew nothing. |

## A store's test whose slow members stalled the election

`UnevenFollowersTest` timed out in the build of 9c1fda15a. It holds the disks of members 1 and 2, ends the term, and expects member 3 or 4 to lead the next. On four crowded cores it failed 14 times of 139, and the members' stacks showed two causes, both the test's own.
In 12 runs member 1 or 2 had been the leader. A leader is ahead of its followers until its term has had a write, so it won again and stalled on the held disk. In two runs both had stalled in receiving a tree, so no third vote was left.

| replacement | result |
| --- | --- |
| Wait until all four have logged the same. | That never came, in 3 runs of 3. |
| Play the scene again if neither 3 nor 4 leads. | 6 of 60 failed, presumably since the same member kept winning. |
| Restart members until 3 or 4 leads. | 2 of 91 failed. |
| Commit a write, wait until all are level, and end the term at the leader, so that nobody can rejoin it. | Chosen. It passed 201 of 201 with a shortened watch, and 46 of 46 as it stands. |

The assertion and its limits are the same. With `PatientLeader`'s pings taken out, it failed both times.

The replacement of `UnevenFollowersTest` and the lifted pace in `UpgradeAudit` had a second reader, a model that didn't write them. Both keep their assertions and limits. A first try, which only waited for the members to be level, failed three times of three, because a leader stays ahead until something is written.

## A search for a topic that didn't exist yet

`ConsoleIT` failed once at its Find, at a load of 164, and that run's logs weren't kept. By reading, the cause is the test's own. Find asks the cluster once, and shows an error for a topic that doesn't exist.
The test's writer creates that topic in the background, and nothing waited for it. The test now waits for the topic's first record, and asserts what it did before. The failure wasn't reproduced.

`FullDisksIT` stays as it is. Its client gives up after 5 s so that the test learns that the disks are full, and any other wait of 5 s fails it. That is a fair check on a machine that runs nothing else.

## Second readings

A model that wrote none of these changes read each beside the test that it replaced.

| test | change | reading |
| --- | --- | --- |
| `FullNodeIT` | Its node has 400 bytes for topics instead of 1,000. | As strict. It still demands that the first topic fits and the second is refused. |
| `FakeLogs` | A read past the end of a log that a restore cut fails as lost, once a search has begun. | As strict for runs without losses or packs, which still fail at such a read. In the others it now does what the real log does, and a lost record is left to the checks of what clients read. |
| `FakeLogs` | An unreadable log may stall before it fails. | Stricter. |
| `WireIT` | The client of a refused fetch says that it is Java's. | The same assertions, but narrower: nothing here shows what a client without a name is told. |
| `CarrierIT`, `CarrierSimulationTest` | A refusal must name its key. | Stricter. |
| `PushedOutTest` | Its crowd is noted as the product notes writes. | As strict, and it has one more case. |
| `TopicTest` | It counts the producers, and no longer the bytes. | It was weaker, since measuring the bytes had also sent the topic through its encoding each hour. That step is back. |
| `NewLeadersTest` | The case of a new owner that would refuse the first batches went with the question that it tested. | Narrower, as was said. A former owner that is stopping no longer has such a case. |
| `CrowdedTopicIT` | A new case runs at level 6 only. | It replaces nothing, but says nothing of later levels. |
| `ci/consumer-group.yaml` | Its traffic went from 14 s to 30 s. | It was weaker, since its floor of 100 checked commits stayed. The floor is now 215, and two runs had 2,700 and 3,000. |
| `GatheringTest` | A part that strikes seconds late is a failure of its own kind, and no longer "never fired". | As strict. `ReportTest` demands exit code 1 for it. |
| `ConstantMovesIT`, `DirectProducer` | Partitions move in chains and straight back, and a return excuses only producers with timestamps of their own. | Stricter. For those producers the excuse now covers both directions of a return. |
| `MachineHealthTest`, and the paced split and the full owner in `SheddingTest` | They follow relief's new rules. | As strict or stricter. |
| `SheddingTest`, the recorded machines | The bound on ring versions went from 12 to two a second, which is 330 and 360. | Much looser, since machines are now emptied too. The bound on splits and moves of the hot range is the same. |
| `SheddingTest`, a partition that slows each owner | It must be divided, and no longer into exactly four. | Looser. The bound on changes is the same. |
| `TableAudit`, `ScriptedCluster` | The policy may pass a split's parent on from a living owner. | As strict for all else. The simulation demands that such a partition was settled. |
| `ProducerMemoryTest`, and the tests with real processes | They run with relief off. | The same assertions as before, but they no longer run the defaults. The audits do. |
| `SimulationTest` | The 2,000 seeds with continuations gave way to the 10,000 ordinary ones, 1,000 with slow rewrites and 300 that begin at level 6. | Stricter. |
| `HandoverRulesTest`, `FoundBySimulationTest`, `SlowCopyTest`, `GarbledSplitFuzzTest`, `LatencyTest` | They force a pull where they test one. | As strict. |
| `PriorArtTest`, a deletion or a death at each step | Most steps now go by the log, and only those with chunks by a pull. | Narrower for a pull's later passes. |
| `HeadStartTest`, `SplitLifeTest` | A destination's heir no longer resumes a staged copy. | Narrower by design, since nothing is staged. |
| `AppendCostIT` | One budget is lower. A second was lowered and put back. | Stricter than the release. |
| `WaitingFamilyTest`, its two crowds | They run with relief off, since that moved the carriers away from the owner that is watched. | As strict. |
| `RetentionChangeTest` | A known bug's mark is off. | Stricter. |
| `ConsumerProtocolIT` | The case of a protocol that is switched off went with the switch. | Narrower: no real librdkafka is now refused below level 8. `UnansweredCallsTest` covers a gateway's refusal. |
| `MovedGroupIT`, `TenantsIT` | They cover more versions and calls. | Stricter. |
| `WireIT`, its colliding topics | Each has a partition. | As strict for topics with partitions. A flood of topics without any isn't sent any more. |
| `LogAudit`, `HealthRule`, `DiskOperator` | An uploaded ledger counts as having its copies, and a pack expires by the gate and not by age. | As strict for all other ledgers. `UploadRule` checks an upload when the chain records it. |
| `SurvivingTopic`, `PackCostTest` | They look into compressed blocks. | As strict. |
| `CredentialsIT` | The token that isn't valid yet now expires after it begins. | As strict. It was wrong in two ways, and is now wrong only in the one that the test names. |
| `FetchScript` | Four more answers differ from Kafka's, since deleted records are cut out of their batch. | As strict. Each is pinned to its exact offsets, and none is below the start. |
| `StockJavaIT`, `TopicAdminIT` | They no longer expect the consumer protocol to be refused. | Right for level 8. No real client now shows that it fails quickly below that level. |
| `WireIT`, a retry after a move | It repeats the batch until the former owner stops passing it on. | As strict about the refusal and its leader. It doesn't bound that time by the 5 s that it names, or check that the repeats were stored once. |
