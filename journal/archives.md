# Archives: rewriting and compacting the records that outlive their logs

## The problem

All topics of a node share one log, and a log loses its oldest ledgers whole. So no topic could keep anything for longer than the cluster did. Stateful Kafka Streams, distributed Connect, Debezium
and MirrorMaker 2 all failed at their first topic. [Archives](../docs/internals/archives.md) describes what was built.

## Options that were only weighed

| option | why not |
| --- | --- |
| A second log for long-lived data | It avoids copying again and again, but ledgers would have to go from the middle of a chain, which changes the most delicate code. |
| A local folder of segments | It is a single copy, which the next owner can't read. |
| Keeping whole ledgers for as long as any topic needs them | One quiet topic would hold every other topic's bytes. |

## Where the first plan was changed

| the plan | what was built, and why |
| --- | --- |
| A rewrite is dropped if its blocks lie below the newest cut when it publishes. | The sweep waits for a running rewrite instead. By the plan, a rewrite that takes longer than the reclaim age could never finish. |
| A rewrite reads its output back before it publishes. | It doesn't. The read would come from a cache and prove nothing about the disks, and publishing comes later in the same log. |
| Partition 0 decides at each edit whether a topic is kept. | Each owner works it out from the settings and the table. So lowering the reclaim age keeps every topic, with no edits. |
| Every archive has a directory and a catalogue, which limits a partition to 3 TiB. | Lists are written only where there are several parts, and the catalogue is a tree. A small topic is one record. |
| Kafka's `MemoryRecords.filterTo` filters batches. | It leaves a batch's last offset where it was, so a response can hold only earlier records, on which kafkajs and Sarama have stalled. Ours end at their last record. |
| A pass ends when its keys fill the memory. | Each pass writes the whole topic, and that stays on disk for the reclaim age. So a pass marks what its keys replace, and takes up to 16 further fills. |
| After a restore, lost records are written off. | Only where the topic isn't compacted. A lost tombstone would silently bring a key back. |
| `min.cleanable.dirty.ratio` is honoured. | It is a hint. At 0.01 a topic would write a hundred bytes for each one appended. |

## Wrong guesses

- **That a record in the cut is old.** A topic that needn't be kept any more dropped its archive when the cut reached its tail. But a cut can stem from a wish that was made under a shorter retention, and
  expiry checks each ledger's age once more, which this didn't. Two independent readings of the code found that. Such a topic now lapses, and only counted age deletes.
- **That an emptied topic has no segments.** The sweep passed over it, its catalogue expired, and every later rewrite failed, which stopped all expiry. Seed 103 of the simulation found it.
- **That 30 simulated seconds are enough for three rounds.** Five of 300 seeds needed more. A rewrite waited for each block before it made the next, which was fixed. But with blocks of one batch and a few dozen keys in memory,
  a pass is simply long. The bound is now 900 s, and seed 103 still failed it.

## Safeguards removed in turn

`server/planted-bugs` has 19 patches for this code. At first the simulation found 15 within 200 seeds. Three more needed logs that age unevenly, deletions that never become durable, a check that an archive
can be read from what it says it needs, and a check that nothing goes once compaction is off. `swept-before-durable` then took 370 seeds. `cleared-during-rewrite` survived 5,000, so it has a script, `SlowRewriteTest`.

## What rewriting costs a split

`workloads/extra/compacted-split.yaml` is `hot-split` with its 50,000 hot topics compacted, no key used twice, and a reclaim age of 30 s. So all 100,000 topics are rewritten about twice a minute.
The two ran alternately on one build, on a machine with 32 cores. The first run of `hot-split` shared its host with other work.

| figure | hot-split | compacted-split |
| --- | --- | --- |
| the split's duration, s | 0.85, 0.51, 0.53 | 0.49, 0.48, 0.46 |
| the worst second's p99, ms (limit 25) | 56, 11, 10 | 53, 34, 41 |
| the longest wait, ms (limit 150) | 93, 19, 21 | 90, 64, 62 |
| bystanders' p99 ratio (limit 1.2) | 0.48, 0.93, 1.02 | 1.84, 0.97, 1.51 |
| the servers' cores | 6.6, 6.7, 6.6 | 11.9, 12.0, 12.7 |

Every record read back, and the split is no slower. **The limit on the p99 was missed in every run,** in bursts of two or three seconds. Rewriting itself took 0.6 cores. Most of the rest went to reading scattered batches:
1.4 cores of garbage collection, 1.2 for links between nodes and 1.0 in the bookies. Each rewrite reads its own topic, so an entry is visited once for each topic in it.

Commit 9802c976, which reads in bulk, ran once on such a machine: 79 ms in the worst second, a split of 0.53 s, and 11.5 cores against 5.7.

**Spreading a round over time showed no gain.** The guess was that the bursts come from topics that were rewritten together and so fall due together. Commit f5989967 lets an owner begin 4,000 rewrites a second, or enough to finish in two grains.
It alternated with its parent on a machine that others were using, and was removed.

| figure | a7354b00 | f5989967, with the pace |
| --- | --- | --- |
| the worst second's p99, ms | 55, 46, 48 | 34, 77, 58 |
| the whole run's p99, ms | 30, 30, 29 | 14, 45, 36 |
| the split's duration, s | 0.48, 0.56, 0.57 | 0.47, 0.59, 0.57 |

The first paced run was the only one that began on an idle machine, so the pace may deserve a quieter trial. It counts topics and not batches, so it doesn't slow the few topics that have most of the batches.
At half the rate of appends, the servers' 5.9 cores went to the nodes' threads (0.95), syncing (0.78), the compiler (0.62), links (0.59), clients (0.56), cutting out records (0.46), rewriting (0.28) and the collector (0.19).
The cause of the bursts isn't established. Not tried: reading many topics' tails in one `BatchPass`, a pace in batches, and warming the rewriting code at a node's start.

## What other clusters pay

Until a topic is kept, a node sends no report, expiry makes no commit, and no rewrite can begin. `ReclaimSimulationTest` counts the reports and the commits over ten retentions. Each append makes one comparison of its topic's settings.

## Rare seeds

- `ErasureSimulationTest#faults*` failed for 2 of 100 seeds, through [a bug](bugs/unsecured-topic-outlasts-retention.md) that is fixed.
- `KeptSimulationTest` waits 90 s for the last tombstones to go. One seed of 300 needed 104 s at one commit, with passes that read a batch at a time. The wait before it excuses such round trips, and this one doesn't. The bound was left as it is.
  Of about 850 seeds the slowest took 83 s. It had 9,700 records in segments of one batch each, and room for four keys, so each pass took a round trip for each batch up to 17 times. A pass now reads such segments together, and that seed takes 31 s.
- `LossSimulationTest#restoresLosses*` failed for a seed in which `OtherCopies` read beyond the end of a log that a restore had cut short. The model took that for an error, where the real log says that the entry is lost. The seed passes with that answer, which the model now gives.

## A million compacted topics

`workloads/extra/million-compacted.yaml` ran on a shared machine, with three nodes of 4 GiB of heap.

| commit | verdict | split | false evictions |
| --- | --- | --- | --- |
| f5989967 | all 2,650,000 appends read back, through a kill | 0.34 s | 3 |
| f5989967, for 30 s and without the kill | all 2,200,000 read back | 0.22 s | 0 |
| f7b1e868, without the pace | all 2,650,000 read back, through a kill | 0.35 s | 3 |

In both whole runs the nodes fell silent one after another as the clock started, for 2 s each, and the longest waits were 3.2 and 2.5 s. The collector was a wrong guess: its logs show no stall, and no pause over 45 ms.
At that moment the lab freezes each node in turn, to copy its disk for `disk: old`, and it counts the evictions as false. In the last run the kill cost 1.6 s, and other seconds had a p99 of up to 414 ms.
The short run's profile shows that the sweep is a node's largest cost here, since each round looks at every topic, and at a reclaim age of 40 s one round follows another.
