# The second format level, and data from real old builds

## The problem

[Levels](formats.md) existed, but nothing used them. At commit 5ad369d:

- Stored bytes had changed at least five times under one folder mark, and no encoder read the level.
- A topic's reader skipped flags that it didn't know. With that commit's own jars, a topic with the flag 0x08 was accepted. Had the flag announced a part, the reader would have taken that part's bytes for the topic's end offset.
- The one old data folder lay in `formats/current`, and a plain `formats/regenerate` replaced it. It had no groups, settings, stock producers, split or failover.
- `RollingUpgradeIT` upgraded to a patched copy of the same code, so no test had run two real versions together.
- Three bits of the flags were free, and five planned features wanted eight or more.

## A second byte of flags

| option | outcome |
| --- | --- |
| Let a free bit, 0x20, announce a second byte. | Not built. It is the obvious way, but 5ad369d skips that bit and reads on. Only the checks of the table's level would stand between it and a wrong offset. |
| Write a new header for every item at level 2. | Not built. It adds bytes to each of millions of topics in every checkpoint and hand-over, and most will never have a new part. |
| Keep the short header for whatever level 1 can hold, and give the rest a long one that old builds fail on. | Chosen. It costs four bytes for an item with a new part, and nothing for the others. |

The long header is 0xff, the level, the kind's letter and two bytes of flags. An old build sees the group's bit, takes the level for a number of changes, and refuses the letter as a kind of change. We gave such
headers for three kinds to the jars of 5ad369d, and each ended in "a change to a group of unknown kind". Log entries name their level in their first byte, and the same jars said "a log entry is in format 5, and only 4 is known".

Can an old build meet such bytes at all, when its folder's mark and the table both refuse it? It can. Restoring a backup from before the raise puts the table back to level 1, while the logs have level 2. An old build
on an empty disk could then join, and inherit one of those logs.

## Which level does an owner write?

Our first plan was to pass `Table.formatLevel()` to the encoders. That loses data for a moment after each raise. A source that has heard of the raise hands over items with new parts. The destination hasn't heard yet, and
its next checkpoint writes them at level 1, without those parts. If it then dies, they are gone. The restored backup above makes that moment last until the operator raises the level again.

So the level belongs to the owner's log, and never falls. The table raises it, and so do items and log entries of a higher level, since those prove that a raise happened. `ItemCodecTest` has both cases.

## Dividing `Topic`

`TopicProducers` has the rules but no state. An object of its own for each topic would have read better. It would also have taken about 32 bytes more for each, and put one more pointer between an append and its producer.
We didn't measure that, and kept the fields where they were. For the same reason `ItemMap` knows topics by their class, and asks `ItemKind` only about other items.

## Frozen folders

A folder is named after its commit, and `formats/record` refuses to write one twice. `formats/current` no longer has a data folder: one that is recorded by the code under test proves only that the code reads itself, which every restart test shows.

The first recording killed all three nodes, and its archive turned out to have three empty indexes. A bookie writes its index out only now and then, so that archive would never have noticed a change in the index's files. One node is now
stopped in an orderly way during the recording. The archive is about 180 KB, and `DataFolderIT` went from 5 s to 28 s.

## The upgrade of a real cluster

| option | outcome |
| --- | --- |
| Add an `upgrade` event to the lab's workloads. | Not built. Workloads never create, grow, trim or delete topics, and those requests are what changes most between these versions. |
| Use the audit's clients and rules, with the steps of the guide in place of its faults. | Chosen. The lab's workloads run beside them in rounds of 40 s, so its checker also reads the table's whole history. |
| Run it in every build. | It needs a second build and up to nine minutes. It is a command instead, and `DataFolderIT` guards the stored bytes in every build. |

As a control we made the new build write level 2 from its start. On the way back the old nodes logged "a log entry is in format 5, and only 4 is known", served nothing of those logs, and the command failed.

The first version rested for 1.5 s after each restart. But the audit's clients repeat whatever is refused, so it would have passed even if a mixed cluster had refused every deletion of a topic. It now waits
until each client has completed a round that began after the restart.

One gateway stays at the old version to the end. The raise doesn't know of gateways, so users will do that too.

That version first reported dozens of lost commits, all of newcomers that read their own commit back. Java's consumer reuses an OffsetFetch that its `poll` has left pending, so the answer could be older than the commit.
A second run asked both ways: the member itself saw no offset over 70 times, and another consumer saw the commit every time. The test now asks the other consumer.
That second run took 13 minutes on a crowded machine. It reported nothing wrong through every step, but its own heap of 3 GiB filled during the last read-back, so it reached no verdict. The command now has 10 GiB.
It then passed with seed 2 at 9d392df4, with 616,498 records read back.
