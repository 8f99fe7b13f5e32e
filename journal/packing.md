# Packing old records once

## The problem

Independent testing named cost as the first reason not to adopt Cleave. Records of 213 bytes were sent for 20 s at each rate, to three nodes of commit dd0c27e. The figures are bytes on all disks for each byte of key and value.
The first is that test's, and the second is from a machine with a load average of over 100. Kafka keeps 3.6 to 3.9.

| layout | 2,000 records a second | 200 a second |
| --- | ---: | ---: |
| a plain topic | 10 to 12; 15 | 46 to 48; 48 |
| a carrier, its members and a feed | 26 to 36; 79 | 189 to 204; 231 |

Most of that is padding, checkpoints, cursors and marks, which are dead within seconds and stay for the whole retention. [Archives](archives.md) drop all that, and have kept [8 to 10](family-settings.md#on-real-processes) for a family. But they write into the owner's own log. So they copy every live byte again in each reclaim age.
The targets are 4.5 on three disks, and 1.5 in an object store.

## Options

| option | verdict |
| --- | --- |
| Upload whole ledgers. | It keeps the dead bytes, and a quiet topic costs a request for each batch. |
| Packs as files or objects of a new kind, with their own index and count of references. | On the nodes' disks they would need their own placement, repair, scrubbing, backups and losses. |
| Drop ledgers from the middle of the owner's chain. | It changes the most delicate code, and copies would still share entries with appends. |
| **Further logs of the same owner, one for each length of stay.** | Chosen. |

## The design

A rewrite writes its blocks to a *pack log*, whose id is the owner's with a *tier* in bits 55 to 62. A tier is a length of stay, from a second to a century in steps of 9% (`PackTiers`). Many topics' blocks share each entry, and each topic's `Archive` is the index.
Nothing else is new: a pointer is still a log, an entry and a position, so splits move no record, and readers, repair and the handling of losses see only more logs. The owner's own log is tier 0, so this is one mechanism with today's.

**A tier is only a hint.** A pack's entries go when [a round](rounds.md) has released them, and whoever still needs one moves it on first. A longer retention, a wrong age or a bad choice costs a copy and never a record.
The one new safeguard is that an archive is published only once its packs are durable, since they no longer precede it in the same log.

`PackRules` chooses, from how long the records have lived and how long they must:

| records | stay |
| --- | --- |
| with a retention of up to about 57 times their last stay | the retention and an eighth, since owners move starts about that late |
| with a longer one | 16 times their last stay. The topic's next records then join them, so a shipment's events end up in one block |
| near their end, but still needed | what is left, and an eighth of the retention |
| without an end | four times their last stay |
| a catalogue | the owner's log while the topic changes, and then 16 times its last stay |

An object store is another place for an ended ledger of a pack log. Its entries are already gathered by topic, so a small topic's day is one or two ranged requests.

## What it gains

`PackCostTest` runs in the simulator, with logs that last 2 s. Each topic gets ten batches of 292 bytes within a 32nd of the retention, and the run lasts three retentions.

| the retention, in ages of the log | bytes copied for a byte of batches: without packs | with them | bytes in packs for a byte within the retention |
| ---: | ---: | ---: | ---: |
| 32 | 23.4 | 1.01 | 1.24 |
| 432 | 310 | 2.50 | 1.25 |

A lone record of 213 bytes is a batch of about 283, so by calculation three disks would keep 4.9 to 5.0 for each byte of payload, and an object store 1.65. **That misses both targets by a tenth.** No real disk has held a pack yet.
The excess is the eighth for late starts, the rounding of tiers, and Kafka's header of 61 bytes on each batch. The owners' logs come on top, for their age only: 48 bytes for one hour of 90 days add 0.02.

## Wrong guesses

- **That a restore leaves a pack log as long as the log that leads to it.** A backup knows the ledgers that had begun, and the owner's open ledger goes on to point into pack ledgers that began later. Seed 15 of `LossSimulationTest` found it.
  Such a read now counts as lost, and the rewrite that secures the topic takes the older copies, which the backup has held. It must be that rewrite and not the later check for losses, or a round could release those copies first.
- **That small neighbours can be taken in as before.** By calculation, a topic with one record in each of ten periods would leave 55 copies, each for the whole retention. A neighbour now joins only a stay that is at least twice its own.

## Where it stands

It is in `core`, behind `RewriteLimits.packs`, which only simulations turn on. They run it with splits, failovers, faults, changes of retention, families, restores and accepted losses. `published-before-packed.patch` takes the safeguard out, and seed 0 notices.

## What comes next, in order

1. **Ledgers for pack logs.** `ChainLookup.logOf` and `ChainStore` find a ledger's log from its writer and version, so a pack's ledger must name its tier. Bit 62 of its id can mark it, with the tier in the upper 8 bits of the serial; `Ledger.tableVersion` then masks that bit.
   Much code takes a writer's ledgers for one series in the order of their ids, and must go by writer and tier: `RemovedLogs`, `LogStarts`, `ChainStore.knowsLedger`, `BackupPins`, `LedgerAges.note`, `ShortLedgers`, `LedgerTimeline`, `OldestFirst` and `Expirer.withOlderLogs`.
   **So must `DistrustingBookie.deletedThrough` and `newestLedgers`,** or the expiry of a young ledger makes a bookie take an older pack's for deleted. `BookieLogs.newestWriter` must stay the node's own log. `RollPolicy` should end a pack's ledger after a 64th of its stay.
2. **Their expiry.** `Expirer` goes by `Table.reclaimAgeMsOf`, and nothing replays a pack log: `Expirer`, `SizeLimiter` and `BackedUpChains` must not ask `mayReplay` of one. A log's keeper closes the packs of an evicted writer, so that a failover never waits for that. `LogCloser` must allow one to be empty.
   `soundEntries` must close one that a restore has left open, and give its end. `WriterWitness` and `ChainFollower` need a look. Then let `LogSimulationTest` draw the switch.
3. **Files of their own.** A bookie frees only whole files, and mixes all ledgers in them. Each tier, or each doubling, needs its own current file, and `Index.Mark` one mark for each. Without that a pack pins the log's dead bytes.
4. **Turn it on.** `ReclaimAge` should then choose a 32nd of the retention, or an hour, whenever the memory allows, since copies no longer repeat. Measure again on real disks, and `compacted-split.yaml` for the worst second.
   That needs two savings first: a rewrite reads each topic's tail by itself and should share one `BatchPass`, and a kept topic takes 500 bytes of heap and stores its ages every ten minutes. A segment's age can come from its ledger instead.
5. **Reach the targets.** Compress each block, which removes the repeated headers and keys. On made-up batches with random values, deflate took a block of ten from 1.36 bytes for a byte of payload to 1.11, and a block of one from 1.46 to 1.38.
   That would give 4.1 on three disks and 1.4 in an object store. It needs a kind of record, for which 18 is free. Ages from ledgers also allow less than an eighth for late starts.
6. **Packs that die early.** After a shorter retention or many deletions, a pack stays for its whole tier unless a size limit or `--reclaim-after` cuts it. A sweep sees every archive's `needs`, so it can report the lowest entry needed of each pack log for nothing. The lease holder then releases what lies below the lowest of all, and `Expirer` drops that whatever its age.
   The manual's bound on erasure without `--reclaim-after` must then be restated.
7. **Compacted topics** still use the owner's log, because a search after a loss goes by the order of their blocks in one log. A block's `Provenance` would need a stamp.
   A lapsed topic isn't secured after a restore, so a round may release its older copies before its check has run.
8. **The object store,** below `Logs`: upload an ended ledger of a pack log with a table of its entries' offsets, verify it, record it in the chain through `RetentionFence`, and only then drop the copies.

A new owner that serves before it has rewritten its topics needs no new channel to expiry. Its partition stays unsettled and names the former log until then, which keeps that log replayable and keeps the range out of every sweep.
