# Filling a new disk

## The problem

A new node got new ledgers only. With three full disks, one new node changed nothing, since an append needs two disks with room.

## What didn't suffice

Repair can move a copy: it makes a fourth and drops one from the chain. We planned to just point that at the new disk. But **a dropped copy frees nothing.** A bookie's files mix all the ledgers of their time,
and a file goes only when all of its ledgers have. Moving a random quarter of the ledgers would empty about one file in 64.

| option | verdict |
| --- | --- |
| Each log's keeper moves a share of its ledgers | It frees almost no file, as above. |
| The same, and the giver rewrites what is left of each file | It needs room on a full disk, and spoils the order of arrival by which the size limit dates entries. |
| Punching holes in the files | Every check of a file for damage would have to learn about holes. |
| **The giver moves all the ledgers of one file, and then of the one before** | Chosen. Neighbouring files share ledgers, so only those at the ends of the stretch stay partly used. |

Only the last was built at first. After faults it frees too little, so [a nearly full disk now also rewrites files](bugs/new-disks-fill-with-duplicates.md#with-faults).

## The design

The lease holder has every disk's usage from the heartbeats. `DiskEvener` pairs each disk that is far below its share with one giver in its zone, and repeats that order every second. Nothing is stored, and an even cluster sends nothing.

`CopyMover` fills the new copy without listing it, since the log's keeper would drop a listed fourth copy at once. One write then swaps it for the old one, after all three bookies have confirmed theirs.

`DiskShedder` is the first code that deletes records which haven't expired. [We had turned that down](bugs/surplus-fills-disks.md), because repair may be bringing the same ledger back. Repair asks the bookie between its read of the chain
and its write. So the giver first has its bookie deny the ledger, and then writes the chain unchanged. A claim that asked earlier loses its compare-and-set, and a later one is denied.

A restored backup can list only disks that have since given a ledger away. Readers and closers already search the other nodes after a restore. A closer now also waits for absent nodes if three or more are down, since those could be all the holders.

## Wrong guesses

In three runs with real processes, only one of three full disks gave anything away. We first blamed the rule that missing copies go first, and then a first giver that left the others nothing to give.
Neither was the cause: the test had put the new node on that disk's machine, where no other's copy may go. Both changes stayed, since each case can happen. A nearly full disk doesn't wait for repair, which may need the very room that it makes.
And a disk holds one copy of a ledger, so its share is at most a third of all bytes, and a full giver goes before one that has room again.

**A test was eased to fit a bug.** `FullDisksIT` first demanded room on only two of the three disks, and blamed its few files. With all three demanded, one run in 11 failed. A giver that had room again acted on an order
from just before the lease holder knew that, and took the ledgers that the third disk needed. It now ignores the orders that come within 1.5 s of its last moves, and 12 runs of 12 passed.

## Checks and limits

The log's simulation deletes moved copies in the seeds with small disks. Its audit allows that only if the chain lists three other disks that have each synced every entry. `FullDisksIT` fills three real disks, adds one node, and appends again.
No large disk was moved, so the pace is only that of [repair](repair-pace.md), less two seconds after each file's moves. In a small cluster without zones, each change of giver leaves a few files that nobody can empty.
