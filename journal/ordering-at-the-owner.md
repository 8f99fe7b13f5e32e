# Ordering late requests at the owner

## The problem

A stock client's request says nothing of its age, so a change that the network held up can undo what its client did afterwards. Up to commit 5ad369d every node remembered
in memory who had changed what, and told every other node. That design kept making bugs:

- A restart forgot it. Passing it on to newcomers needed a horizon, and the horizon had holes of its own. The last three bugs that were found were holes in the last three fixes.
- A topic's creation cost 2(N-1) messages, which is 1,998 at 1,000 nodes, and a gateway's consumer 7,992 for its first join and commit. These are counted from the code.
- [One cut link](bugs/cut-link-stops-topic-changes.md) stopped every deletion.
- It took locks and read the clock, so the simulator couldn't run it.

## Options

| | why not |
| --- | --- |
| Let an operator undo a deletion | Readers still skip records meanwhile, and offsets still go back. |
| Refuse changes on connections above some age | It leaves a window, and librdkafka shows each refusal to its caller. |
| Send every change through the controller | It suits topics, but not commits. |
| Store dates by the wall clock | Safety would depend on clocks. |
| **Keep a record with the item, and judge there** | It is what we built. |

Only the last was built. Within it, these were dropped on paper:

| | why not |
| --- | --- |
| Date every inherited entry at the takeover | Each move would make last week's edit look like a repeat, so a healthy client that had ever reconnected would be refused after every move. |
| Give each connection a stamp from the controller, to need no clock at all | Every connection would involve one more node. A clock that stands still for as long as a client's timeout gets its node evicted anyway. |
| Keep eight entries an item, and a floor for all clients | A ninth client, or one client's ninth value, would have the others refused. |
| Know a commit's partitions by a mask of 64 bits | Consumers with one id and different partitions would collide, and overtake each other for ever. |
| Let a late edit succeed if it sets the present value | It would still take a later ticket than an edit that is under way, which would then be confirmed and ignored. |
| Forget the signs of a return, as the record covers repeats | A change that was never repeated would get through where the documents said it wouldn't. It takes one line, given the table's former ranges. |
| Keep "a younger connection overtakes" in each server's memory | It is exact there, but there would be two judges, and every request would be parsed twice. |

## What we chose

`LateRule` has the rule, and [the page](../docs/internals/late-requests.md) an example. These points weren't obvious.

**A connection is named by its server's run and clock.** So two connections to one node or gateway are compared exactly, by any later owner. That covers most healthy clients.

**The record has its own clock,** which its holder advances before each checkpoint and copy. A move makes entries look younger by the time from the copy to the takeover, and a failover by the time since the last checkpoint.

**Ages are bounded from both sides.** An order's delay would make its connection look younger. So a node first gets a reading of the owner's clock, with the ticket that it needed anyway, and counts back from that.
A gateway gives its client's age before its greeting and after the answer.

**An edit is noted when it gets its ticket.** Edits count in the order of their tickets, so the record must have that order too. Otherwise a late edit could slip in between a later one's ticket and its write.

**No client sends a commit to a node that has never been named the group's owner.** So at a first owner, only what the source noted while a move was open can be a repeat.
That spares healthy clients, and lets the source serve until it is sealed.

**A member's commits are noted with the member,** and go when it does. One that changes nothing, over the same connection as its last, writes nothing.

**Tombstones stay for a day,** up to 65,536 a node, and fewer with little memory. Beyond that a checkpoint drops the oldest, those of names that were only asked about first, and their clients' older connections are refused once.
The log and each copy say how recent the latest such loss is, and the next owner doubts every connection that is older.

## What it costs

| | before | after |
| --- | --- | --- |
| messages to uninvolved nodes for a topic's creation, at N nodes | 2(N-2) | none |
| lines in `server/kafka/order` and `core/ordering`, with their callers in `core` | 1,952, none simulated | about 2,000, of which the simulator runs 1,500 |
| heap for a topic that was created by CreateTopics, for a day | | about 270 bytes more |
| log bytes for a commit | | about 50 more |

A topic that is created by a write has no record, and an append does no more work than before.

## Whether the simulation can fail

Eight safeguards were taken out in turn. `StockSimulationTest` failed without the stored record of a topic, the repeats, the reading of the owner's clock, the kept tombstones, the doubt at level 1,
and the exception for a client's own connection. It passed without a group's logged notes, which its frequent checkpoints make up for, and without the mark on what is noted during a move. `LateGroupChangesTest` fails without those two.

## What is left

- A change that [nobody repeated](bugs/late-request-without-a-trace.md).
- [One sign went, and was put back](bugs/unrepeated-change-outlasts-restart.md). A gateway's edit or deletion of records used to be refused if all nodes had been down since its connection began, because they had forgotten its repeats.
  That also stopped one that nobody had repeated, and cost every healthy client an error.
- A healthy client that empties a partition while it is being moved, and again afterwards over a connection that it already had, is refused once. Those are the same bytes as a repeat at a source with an old table.
- A group with more than 128 connections that commit without being members keeps only that the others have committed. A late commit among those can then raise an offset, but not lower one.
- While some nodes run 5ad369d, they neither say who asks nor hear any news, so a repeat may go unnoticed. They are still answered (`FirstLevelNews`), or they would change no topic.
  [That, and the refusals below level 2,](bugs/late-changes-during-upgrade.md) are a known issue.

## Wrong guesses

- The first record had one entry for all that it had forgotten, with a mask of clients and one date. In a flood the date kept rising and the mask never cleared, so a busy healthy client was refused. Now there are sixteen.
- Independent testing read the first version, and named five holes, each of which now has a test. A member's rewind wasn't seen by other clients' commits, nor their deletion by the member's.
  A commit for a missing topic wasn't noted. An instance's record went with its member. Below level 2, a topic's move forgot its deletion. And a restart just after the level was raised forgot that the log lacked records.
- Its 334 held changes for each kind of disturbance, of which 5ad369d let about 140 through, then found one more: a static member's join, repeated over an older connection, still brought back a member that had left.
- Below level 2 a member could at first raise its offsets after a move, to spare gateways' consumers a refusal at every step of an upgrade. Testing showed that a held commit then undid a rewind, so it is refused now.
  That would have had every split at level 1 noticed through a gateway, so a planned move also carries the records, in memory only.
- What a node knew of its dropped tombstones didn't move at first. After 400,000 missing names and a move, 19 of 158 repeated changes acted.
- Tombstones were limited only by the next checkpoint, which on a large node is far off. So a flood of missing names could have filled the heap.
- The simulation failed in 10 of its first 129 seeds. Its client had opened two connections to one node in the same nanosecond, which made them one.
