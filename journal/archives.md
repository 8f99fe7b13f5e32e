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
