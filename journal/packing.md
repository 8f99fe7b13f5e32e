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

[An object store](object-store.md) is another place for an ended ledger of a pack log. [The manual's page](../docs/internals/packs.md) describes both as they are built.

## What it gains

`PackCostTest` runs in the simulator, with logs that last 2 s. Each topic gets ten batches of 292 bytes within a 32nd of the retention, and the run lasts three retentions.

| the retention, in ages of the log | bytes copied for a byte of batches: without packs | with them | bytes in packs for a byte within the retention |
| ---: | ---: | ---: | ---: |
| 32 | 23.4 | 1.01 | 1.24 |
| 432 | 310 | 2.50 | 1.25 |

Those figures are before compression. By calculation they gave 4.9 to 5.0 on three disks for a lone record of 213 bytes, which missed the target. The excess was the eighth for late starts, the rounding of tiers, and Kafka's header of 61 bytes on each batch.
So each block is now deflated if that saves a 32nd, and a pack goes once nobody needs it.

The simulator then keeps 1.16 in place of 1.24, still counted before compression. Three real nodes, with logs of 10 s and a retention of 450 s, took 2,000 records of 213 bytes a second for 45 s. That was once, before compression, and all that was read back was right.

| layout | bytes on all disks for a byte of payload: without packs | in packs |
| --- | ---: | ---: |
| a plain topic | 12.9 | 3.73 |
| a carrier, its members and a feed | not run; 26 to 79 above | 4.06 |

The owners' logs come on top. They kept 7 MB for the plain topic and 59 MB for 9,000 members once the writing had stopped, which we take to be checkpoints.

## Choices on the server

| question | options | chosen |
| --- | --- | --- |
| Which log does a ledger belong to? | A map in the store, or bits of its id. | Bit 62 and the upper eight bits of the serial. A tier then has 128 ledgers for each version of the table, and rounds make commits whenever packs are written. |
| How do packs get files of their own? | A second store for each bookie, which would mix the tiers and need copying to free anything. Or several open files in one store. | One open file and one mark in the index for each tier. The tier is in the upper bits of the file's number, so no stored field changed. A sync of a pack's file holds the same thread as appends do. |
| When does a released pack go? | At its age, as other logs do, or at once. | At once. Only archives lead into a pack, so its age protects nothing, and all policy is then in who asks. |
| How are dead packs found? | A cap on every pack's age, set when the disks are mostly dead. Live bytes for each log. Or the first needed entry of each log. | The last, which is exact and costs no copy. An archive doesn't say how many bytes it has in each log, and guessing would copy a large topic again whenever it gained a small segment elsewhere. |
| Who closes an evicted writer's packs? | Its heirs, the lease holder, or the log's keeper. | The keeper, after the burial, so that no failover waits. |
| What of a size limit? | Packing under it, or not. | Not. The limit takes a disk's oldest entries whatever their tier, so a stay would mean nothing. Older packs take their turn and are moved to the owners' logs. |

## Wrong guesses

- **That a restore leaves a pack log as long as the log that leads to it.** A backup knows the ledgers that had begun, and the owner's open ledger goes on to point into pack ledgers that began later. Seed 15 of `LossSimulationTest` found it.
  Such a read now counts as lost, and the rewrite that secures the topic takes the older copies, which the backup has held. It must be that rewrite and not the later check for losses, or a round could release those copies first.
- **That small neighbours can be taken in as before.** By calculation, a topic with one record in each of ten periods would leave 55 copies, each for the whole retention. A neighbour now joins only a stay that is at least twice its own.
- **That a restore seldom cuts a pack short.** Each node begins a few packs' ledgers in an hour, so by calculation most restores of 30 nodes would meet one, and the search for older copies reads every pack. `PackAnnouncer` now has the owner's log begin another ledger first.
- **That an open ledger which waits for lost disks shows in the status.** It does only because a failover waits for it, and none waits for a pack. Seed 24 of `PackSimulationTest` stayed short of copies without any advice. The report of copies now names those disks.

## Where it stands

Packs and the object store run on real servers, and are off (`Packing`). `PackSimulationTest` failed in 6 of 1,000 new seeds, each when its last check shared a call that the bucket had been told to fail. Independent testing has run packs on disks once, through kills, moves and changes of retention, and found no fault.

## What comes next, in order

1. **Independent testing** of disk faults, full disks, restores of a running cluster's backup, forks and the object store on real processes. The log's simulation has no restores and no full disks with packs.
2. **Hold idle kept topics as bytes.** Once logs are short every topic is kept, and takes about 900 bytes more of the heap, so a node holds a quarter as many. `Rewrites` and `SizeChecks` must hold a topic only while they run, and `pinIfLookedAfter` must pass over plain archives.
   A kept topic also stores its ages every ten minutes, and every topic is in about ten checkpoints. A segment's age could come from its ledger, and checkpoints could come every half of the logs' age.
3. **Turn it on.** Make the three properties of the object store settings, let `cleave up` take them, and remove `Packing` and `RewriteLimits.packs`. `ReclaimAge.choose` stays only for BookKeeper.
   The manual must then say that erasure without `--reclaim-after` takes up to a pack's stay, and the sizing rule and the page on shipments get the figures above.
4. **A command that accepts a lost object.** It should put a hole into the ledger and begin the owners' checks, as `cleave node accept-loss` does.
5. **Packs that are mostly dead behind a live record** stay for their whole tier, unless `--reclaim-after` is set. `Archive.Need` would need the bytes in each log, which is a change of format, so decide that before step 3.
6. **A loss is too dear.** `soundEntries` gives one front, so a written-off ledger has all older ones of its pack copied again. And any search after a loss reads every pack, uploaded ones too.
7. **Compacted topics** still use the owner's log, because a search after a loss goes by the order of their blocks in one log. A block's `Provenance` would need a stamp.
8. **A rewrite reads each topic's tail by itself,** and should share one `BatchPass`.

A new owner that serves before it has rewritten its topics needs no new channel to expiry. Its partition stays unsettled and names the former log until then, which keeps that log replayable and keeps the range out of every sweep.
