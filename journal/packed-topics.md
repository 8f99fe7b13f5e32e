# Plain topics as bytes

## The problem

One core took 318,000 appends a second over 20,000 topics, and about 100,000 over a million. A topic was nine objects of 560 bytes in all. An append missed the cache in each, a checkpoint and a copy
did so again, and ZGC on Java 17 has no generations, so every cycle marked them all. In `TopicCosts` the collector took nearly twice the CPU of the node's thread.

**The limit** is about 0.25 µs for an append to a flat slot, which a prototype without checkpoints reached over 250,000 topics. That is two or three misses of the cache.

## Options

| option | for | against |
| --- | --- | --- |
| Fixed slots of 256 bytes, changed in place (the prototype) | the quickest append | Deduplication, the index and the stored form would each exist twice, since a slot holds only one producer. It saved no memory: 537 to 671 bytes with empty slots. |
| An array of bytes for each topic | simple | A million objects are still marked, and each append moves one. Not built. |
| **A slot holds an object or the topic's stored form, in one array for each page** | One set of rules, which runs on objects. Checkpoints and copies are array copies. No stored byte changes. | An append reads and writes the topic once, and makes about 1 KB more garbage. |

The third was built. Whoever asks `ItemMap` for a topic gets an object, and the end of the node's turn packs it again, while it is still in the cache.

- **Stale references** are the danger. A packed topic's object is marked, and storing it throws. With assertions on, so does asking it for its hash or its end. Code that keeps a topic calls `pin`.
  Kept topics, carriers and feeds pin themselves. A feed's member stays an object only while a copy of it is under way or its start is being found. The simulations pack after every turn, under `ReplayAudit`.
- **What is never stored** follows the stored bytes: the clocks of a record of changes and of a retention, and the watch on silent producers. That watch was a field of each producer. It is now a few marks for the topic,
  each a minute and the topic's end then. A slot has the minute from which a producer may be old, so a checkpoint unpacks only those topics.
- **Sweeps** use `skim`, which shows the hash, the name and a few flags. `scan` still unpacks everything, and is right for any visitor.
- **Intake** measures a topic without flags in place (`TopicSummary`), and makes no objects of it.
- **A list** marks the members of unlisted families in their slots, and the next list passes over whole pages of them. The first list after a change of owner or of the prefixes still reads every name.

## Measurements

Old and new took turns three times on an idle machine with 32 cores. `workloads/extra/TopicCosts.java` drives one `Owner` without sockets or disks, with the shipped JVM options and 110 bytes in a batch.
Its times include making each request. Four of its cases ran at once, before small nodes were left unpacked and before intake measured topics in place.

| | objects | packed |
| --- | --- | --- |
| a million topics: an append, µs of the thread | 3.0 to 3.4 | 1.9 to 2.4 |
| the same, of the whole process | 8.6 to 9.7 | **2.4 to 2.8** |
| the same with a stock producer's digests | 10.4 to 12.8 | 3.0 to 3.4 |
| replaying an append, µs | 2.2 to 2.4 | 1.7 to 2.0 |
| a full collection, ms of CPU | 1,580 to 2,750 | 40 to 70 |
| live bytes for a topic with one batch | 465 to 474 | 106 to 116 |
| with about five | 506 to 516 | **158 to 168** |
| the same with digests | 597 to 607 | 201 |
| 20,000 topics: an append, µs of the process | 1.44 to 1.53 | 1.73 to 1.83 |

With real processes, two clusters ran side by side on 16 cores each. The first pair of runs waited long for the host's CPUs, and is the worst figure on both sides. The ceiling is `big-split.yaml` with
a burst of 14 times for 7 s and no split, so its one-core owner is offered about 380,000 appends a second. The figures include up to 10,000 a second for the other nodes. `big-split` was cut to 30 s.

| | objects | packed |
| --- | --- | --- |
| ceiling: thousand appends a second during the burst | 88, 91, 108 | 168, 205, 211 |
| in the four seconds after it, while the backlog drains | 37, 215, 228 | 209, 295, 263 |
| `big-split`: worst second, s | 22.3, 17.2, 15.3 | 7.0, 4.4, 4.2 |
| the split, s | 16.2, 11.5, 13.0 | 6.1, 4.9, 4.9 |

**The target of 250,000 is missed during the burst.** The rate there rises from about 120,000 in its first seconds to 190,000 to 410,000 in its last. That points at the compilers and the heap's growth on the same core,
and the port's garbage, more than at the topics, but no profile has shown it. `hot-split` wasn't timed.

## Wrong guesses

- **Packing always is as quick as objects.** Over 20,000 topics it cost 5 to 18% more of the thread, 15 to 27% more of the process, and 1.3 KB of garbage for each append. So a node whose topics count for under 1/128 of its limit, about 32,000, leaves them objects.
- **A tombstone could go on counting as an object.** It then counted for more than the topic, so a deletion made a full node fuller. `FailoverReserveTest` found that.
- **Only topics without any optional part need packing.** Then CreateTopics, a feed or a family's retention would make a full node's topics three times as large at once, with nothing to refuse it. So those parts are packed too.
- **A cut-out range could share the list of unpacked topics.** The list doubled with each cut and paste.

## What is left

- A topic counts as about 260 bytes and takes 110 to 200. The difference is room for its index and its producer to grow, which is never refused.
- Topics with a size limit, and those with an open or aborted transaction, are objects, and nothing checks that there is memory for that. [Kept topics](packing.md#idle-kept-topics-as-bytes) no longer are.
- A replay that has passed over lost entries pins all its topics, since it tells outdated ones by their objects. They stay objects at that heir.
- A checkpoint or a copy unpacks every topic that has a record of changes, to advance its clock. That lasts for a day after CreateTopics.
- A read unpacks and packs its topic as an append does.
- `RequestHandler.store` has no short path for plain topics. Its checks are each a comparison or two for those.
