# Deliveries when records have moved or gone

Independent testing found 24 bugs where carriers and feeds met reclaiming, compaction, deletions, restores and accepted losses. Each feature had a simulation of its own, so none met them.
`FamilySimulationTest` draws them all together. On commit 3aceeb6 it failed in 11 of its first 35 seeds, seven of them for an acknowledged record that never reached its member.

## One read

`OwedRecords` reads the logs and then the archive, and says which of five things it has found. Carriers' and feeds' heirs and the feeder use it. A rewrite and the comparison of Sarama's retries still read for themselves:
the first copies blocks as they lie, and the second must respect trims.

A view can be overtaken by a rewrite, after which its entries expire though the records live. Calling every expiry of a kept topic a passing failure would have waited for ever after a restore.
So a finding that records have gone counts only if the archive is unchanged afterwards, at an owner that then proves itself.

## A trim before the feed has the records

| option | outcome |
| --- | --- |
| The trim waits, as a deletion does. | DeleteRecords and a topic's own retention would depend on another node. Not built. |
| The gap gets a notice. | It breaks the promise that a trim takes nothing from the feed. |
| Keeping begins at the fed offset, and only clients see the start. | Chosen. It stores nothing new, and serves cursors too. |

## A batch that can't be delivered

| option | outcome |
| --- | --- |
| Ask the member again, and deliver under a new mark. | An heir can't know whether the batch was acknowledged before a deletion, so a deleted record could come back. It doesn't help if the batch has gone. |
| Store the doubtful offsets with the cursor. | It protects only clusters at a new format level. |
| Forget the producer. | Clients then send the batch again by themselves, and members that had their parts get them twice. |
| Raise the producer's stored epoch. | Chosen. Every build can store that, and the application gets an error. |

## What expired before the declaration

A notice for every such member would flood a new feed in an old cluster. Nothing records when an entry expired, so `Enrolment` finds every member's start at once, apart from the sweep that the feed's speed paces.

## A thousand further seeds

Seeds 100000 to 100999 failed twice. One was [a member that sat out for too long](bugs/readable-member-sits-out.md). In the other, `ReplayAudit` found a producer's last write a second later in the replay than at its owner.
The log has one time for each entry, taken when that is sealed, so the two differ if a second begins in between. Dating an entry by its first append would make them agree, but would have later appends' producers forgotten early.
So the audit now allows that one field to be a second later, and never earlier.

## The leads of independent testing

| lead | outcome |
| --- | --- |
| A consumer recreates a deleted feed, or a producer a lost carrier. | [Fixed](bugs/lost-carrier-becomes-a-topic.md). |
| A leader with a pattern drops an unlisted topic. | [Fixed](bugs/pattern-leader-drops-unlisted-topic.md). Kafka Streams with a pattern reads a listed family's members and an unlisted one's feed, but [no unlisted member](bugs/streams-pattern-misses-unlisted.md). |
| Expiry takes a carrier's undelivered batch. | [Fixed](bugs/carrier-confirms-undelivered.md), and drawn by the simulation. |
| A waiting carrier holds others up. | Fixed for [clients and relays](bugs/own-client-waits-behind-carrier.md), and for [other carriers](bugs/carrier-stalls-other-carriers.md). |
| A wide feed exhausts a heap, or a huge record breaks a feed's readers. | [Both](bugs/wide-feed-exhausts-heaps.md) are [fixed](bugs/huge-record-wedges-feed.md). |
| A new feed revives compacted values, or skips what expires meanwhile. | [Both](bugs/new-feed-revives-compacted-values.md) are [fixed](bugs/feed-skips-expired-backlog.md). |
| A rewrite hides a loss from a feed, or a lost index takes whole records. | [Both](bugs/rewrite-hides-loss-from-feed.md) are [fixed](bugs/lost-index-takes-whole-records.md). |
| A member promises on full disks. | `MemberHandler` refuses before it looks at the mark. The simulation fills the disks. |
| A missing receipt stops other feeds. | Fixed for [one feed](bugs/unreceipted-member-stops-other-feeds.md), and for [many](bugs/stuck-feeds-stop-others.md). |
| A member never forgets marks. | [Fixed](bugs/member-refuses-carrier-for-good.md). |
| Partitions that go with their owner after an accepted loss are never made again. | It didn't show in 500 seeds of `LossSimulationTest.partitionsThatGo…`. |
| Sarama, kafkajs and BookKeeper. | Both clients wrote through a carrier with a feed while each node was killed once, on each engine. Members and feed had all 32,759 records, once and in order. |
| A quota of topics. | With a quota of 30, a carrier made 29 members and refused 91 records. |
| Nodes at their limit of memory, and colliding hashes. | A carrier took 220,001 new members, and refused the later twin and the next 4,000. The feed had exactly the acknowledged records. |

Independent testing then played the rest on real processes, at 384cd3f8. Carriers lost none of 144,000 acknowledged records under a short retention or a size limit, and none of 23,156 on full disks with a kill.
A feed was declared anew ten times of ten, also beside a consumer that may create topics. Records just under 16 MiB broke neither a search by time nor compaction. Three runs with accepted losses didn't show partitions that are never made again,
but may not have reached that trigger. Streams and Connect passed 63,941 events through three carriers and their feeds under 85 faults and changes of the ring, and none was missing.

## Wrong guesses

- The simulation's compacted member at first stored nothing, since its batches had no keys. Each kind of member must now have had a record acknowledged.
- A seed that looked like a lost record was a member that sat out for 40 s. Its rest was four times the whole offer's duration, which a stalled feed had stretched. It now follows the read's.
- The first fix went on in the same stream after a batch that had gone. One seed in a thousand showed the source of a move acknowledging that batch, since the raised marks made it look like a repeat. A gap now ends its stream.
- Hiding undeclared entries from `Table.families` also hid them from `TableEditor`, so each change to a family dropped the others' notes.
- `ReplayAudit` compares an owner's topics with a replay of its log, field by field. It showed at once that a topic without settings didn't store its records' ages.
