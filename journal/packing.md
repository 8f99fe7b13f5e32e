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

## Whether it is the default

It was for half an hour, on the integration branch. It isn't now: packing of ordinary topics takes `--reclaim-after` or an object store, or logs that a cluster with kept topics has shortened by itself, as it did before.
Independent testing found no loss with it on. But once every topic is a kept one, each has a kept topic's weaker promises, and nobody would have asked for that.

| what packing by default would have narrowed | options | outcome |
| --- | --- | --- |
| **An earlier backup, or a snapshot of the store, restores what it knew.** Its pointers lead into logs that go an hour later. | Keep the logs, which saves nothing. Or search the newer packs after a restore, but the restored chains don't list their ledgers, and a block doesn't say which history it belongs to. | It stands, and decided the matter. |
| A size limit frees space whenever it is set. | Let it take packs, which are the only copy of some kept topics' records too. | It stands. |
| One backup that was taken by hand doesn't stop expiry. | Let a backup lapse after the retention, which needs to know that no topic outlives that. Or don't begin. | Packing begins only without backups, or once two have been seen close together. |
| Deleted records go within twice the retention. A pack for 90 days kept them for as long. | Note durably which packs a deletion has touched. Or cut every stay short. | By default a stay is at most five quarters of the cluster's retention. `--reclaim-after` lengthens it. |
| A late deletion "to the end" can be undone. | Hold the archive, which would then never go. Or secure the topic anew from its index. | The second, which reaches as far as the logs do. |

Reading the code for this found two more faults, neither of which had been seen in a run. The first round copies all that is live before it frees anything, so an upgraded cluster could have filled its disks. It now waits for room.
And compacted topics would have been copied whole every hour, however large. Owners now report their bytes, and the logs last as long as clients take to append as many.

## Idle kept topics as bytes

A kept topic was an object for good, because background work might have it. Now that work holds it, and lets go when it ends (`Topic.hold`). A held topic goes on counting as packed, so a round doesn't make a node look fuller.

| a topic with a name of 16 bytes, a producer and five batches | its bytes | counts as |
| --- | ---: | ---: |
| plain | 100 | 256 |
| kept, before | an object | 1,120 |
| kept, now | 175 | 337 |

So packing still shows in the memory, by 75 bytes. The patrol also unpacks 20,000 kept topics a second, and a hand-over decodes each where it only measures a plain one. Neither was timed.

## What it costs a split

`packed-split.yaml` is `hot-split` with logs of 20 s, so every topic is packed 180 times as often as with an hour. It was cut to 36 s, and the three variants took turns on one build, on a machine with 32 cores that ran nothing else.
Its host was busy at first, so the table has how long the cores waited for it. Every run kept every promise.

| variant | cores' wait for the host, s | worst second, ms | longest wait, ms | servers' cores | MB/s into packs, on all disks |
| --- | ---: | ---: | ---: | ---: | ---: |
| no packing | 1,804 | 113 | 242 | 7.5 | |
| no packing | 307 | 12 | 31 | 6.3 | |
| as many rewrites as the memory allows | 2,368 | **1,368** | **2,900** | 10.0 | 40 |
| the same | 116 | **53** | **586** | 14.4 | 110 |
| an eighth as many | 760 | **32** | 70 | 9.0 | 12 |
| the same | 1 | 17 | 34 | 10.2 | 30 |

At full speed packing shows plainly, and the quieter run had a second with a p99 of 498 ms early on. With an eighth it hardly does, but it then packs half of what this workload appends, which is about 70 MB/s on all disks.
So an owner begins gently, and goes to full speed when a round has taken as long as the logs last. That combination hasn't been timed. An owner that takes more than about 10 MB/s will spend part of each hour at full speed.
The time goes to reading scattered batches: 1.6 cores in the bookies, 1.4 on links and 1.6 in the background threads.

**A wrong guess:** that this workload packed at all. The lease holder waited an hour before its first choice, and then for dead bytes, which a busy log has few of.

## What it keeps

These are single runs of `workloads/extra/storage-cost` on a busy machine, with incompressible records. [The manual](../docs/performance.md#storage) has the bytes in the logs too. Every finished run read back as many bytes as it wrote.

| for a byte of payload | target | measured |
| --- | ---: | --- |
| in packs, a plain topic at 200, 2,000 and 50,000 a second | 4.5 | 3.36, 3.20 and 3.06 |
| in packs, a family at 200 and 2,000 | 4.5 | 4.04 and 3.42 |
| in objects, at 2,000: a plain topic, and a family | 1.5 | 1.06 and 1.11 |
| fetched from objects for a byte served: 530 KB, 2.8 KB and 213 bytes | 2 | 1.22, 1.71 and 1.81, in 12, 2 and 1 requests |
| read from the disks for a byte served, once packed | 2 | **5.0** for 13 MB. For smaller topics the nodes' other reads, 1 to 3 MB in each replay, hide it |
| sent between three nodes, a family at 2,000 and 200 | 8 | **14 and 22**, and packing sends about two more |

Packs outlast their records, which the simulator puts at a further 16%. That would take the quiet family to 4.7.
The 5.0 was [mostly a fault of the measurement](#reading-packs-from-the-disks). The bytes between nodes weren't worked on: a record is three appends and two deliveries, so by calculation 7.3 copies of it cross before any header.

Three more runs with objects shared the machine with each other. Two gave up waiting, one of them for the bucket itself. The third, a family at 200 a second, **put 4.36**, which is about three times what its packs hold, as repeated requests would make it.
SeaweedFS names its Unix sockets by their ports, so those servers probably reached each other. That wasn't shown, but the same family put 1.30 when its store was the only one.

## Reading packs from the disks

The first measurement gave 5.0 bytes read for a byte served, and we guessed that whole entries were being read. Counting by thread showed two other causes.

- **Most of it wasn't the replay's.** A node reads each finished file back once, at about 20 MiB a second, and the packs had just been written. With no reader at all the three nodes read 5 to 53 MB a second. `storage-cost` now leaves that thread out, and the one that looks at ledgers' ages.
- **The rest was the kernel's.** An archive knows each block's size, but only the object store was told. The bookie took every block for 256 bytes, and so fetched its length and then the rest through the page cache.
  Linux takes that second read for a scan. On this machine, whose disk reads ahead by up to 8 MiB, 4 KiB and then 48 KiB at the same place read 260 KiB, and 48 KiB at once read 48.

So the size now goes with the read. An entry of which half is wanted is read whole and past the page cache, at the readers' pace. A smaller block takes one read.
The table has the median and the highest of nine topics' first replays, from one run each on a busy machine, counted in the new way.

| the topic | before | now |
| --- | ---: | ---: |
| 13 MB | 1.94 and 3.12 | 1.08 and 1.19 |
| 530 KB | 2.44 and 8.69 | 1.25 and 1.76 |

Those runs and the manual's are of commits d386f1031 and 31de445ea, whose logs, packs, carriers and feeds are the same as 62df29201's. The second row still includes the thread for ages. The two rules weren't measured apart, and the speed of a replay wasn't timed.

Smaller topics still miss the target of 2 on the disks, and meet it in the median from objects. [The manual](../docs/performance.md#storage) has each size.

- A topic of 53 KB read 2.08, and 3.53 at most. Its block counts as half of an entry, which is then read whole. Asking for nearly all of an entry should give about 1.2, and wasn't tried.
- One of 2 KB takes one to three of the disk's blocks, which was 1.9 to 5.5 times its size, and 12 once when the bookie served another read meanwhile. Starting each block at a boundary would lower that, and undo the packing.
- One of 400 bytes read 13, and once 406. That is probably a whole entry, which is brought into the page cache when a third reader comes to it.

## Bytes between zones

A family sends 12 to 13 bytes between three nodes for a byte of payload at 2,000 records a second, and 21 at 200. The target is 8. In one run of 12.9, the bookies' ports took 10.5, the nodes' own links 2.3, and answers 0.1. Idle nodes sent under 100 bytes a second.
A plain topic sends 2.75, so three such appends and the deliveries would make 10.5 even if members and the feed had batches as large as the carrier's. With no headers at all it would be 7.3.
So the target takes one append fewer, such as a feed or a carrier that points to the members' records. That is a new stored format, and wasn't built.

## Checks

`PackSimulationTest` passed 1,000 new seeds at commit 3585f3f. With all that this page describes it passed 999 of another 1,000, and the last once [a late report of damage](bugs/removed-log-delays-damage-report.md) was mended. `ReclaimSimulationTest` has packing begin and stop under faults, for ordinary topics.
[Independent testing](independent-checks.md) ran it on real processes with full and lost disks, restores, forks and a bucket that lies, and found no loss, and [one leak](bugs/objects-await-a-commit.md). That was before the gentle pace and the bound on stays.

Seeds 770,000 to 770,999 passed at commit 03c51ad14, and 780,000 to 780,999 at 62df29201. A third thousand was stopped unfinished, to free the machine. About three in five have a bucket that fails, hangs and answers late.
That simulation has backups, size limits and accepted losses, but no restore, fork or lost object. With a bucket those have run only on real processes, in `ObjectStoreIT` and `lab/promises`.

## What is left

1. **A rewrite reads each topic's tail by itself.** Sharing one `BatchPass` would read each entry less often, and is the way to pack at full speed unnoticed.
2. **Restoring an earlier backup** could use the newer packs, if a restore listed the ledgers that the disks have. That is what stands between packing and the default.
3. **Packs that are mostly dead behind a live record** stay for their whole stay. `Archive.Need` would need the bytes in each log.
4. **A loss is too dear.** `soundEntries` gives one front, so a written-off ledger has all older ones of its pack copied again. And any search after a loss reads every pack, uploaded ones too.
5. **Compacted topics** still use the owner's log, because a search after a loss goes by the order of their blocks in one log. A block's `Provenance` would need a stamp.
6. **A kept topic stores its ages every ten minutes,** and is in about ten checkpoints of the logs. That is about 15 KB on the disks by calculation, which is more than a shipment's packed events take.
