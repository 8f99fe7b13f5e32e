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

## Wrong guesses

- The simulation's compacted member at first stored nothing, since its batches had no keys. Each kind of member must now have had a record acknowledged.
- A seed that looked like a lost record was a member that sat out for 40 s. Its rest was four times the whole offer's duration, which a stalled feed had stretched. It now follows the read's.
- The first fix went on in the same stream after a batch that had gone. One seed in a thousand showed the source of a move acknowledging that batch, since the raised marks made it look like a repeat. A gap now ends its stream.
- Hiding undeclared entries from `Table.families` also hid them from `TableEditor`, so each change to a family dropped the others' notes.
- `ReplayAudit` compares an owner's topics with a replay of its log, field by field. It showed at once that a topic without settings didn't store its records' ages.
