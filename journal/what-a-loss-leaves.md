# What a loss leaves

## The problem

`cleave node accept-loss` promises to keep whatever still has a copy. Independent testing showed that it didn't. Cleave reaches a record through a checkpoint and then through nodes of an index,
and it took the loss of any of those for the loss of all that they led to. [The design](../docs/internals/losses.md) is in the manual.

## Options

| problem | option | verdict |
| --- | --- | --- |
| A running owner's checkpoint is lost. | Only owners whose ledgers lay on those disks write a new one. | Not built. The writer's copy of its chain may not show where repair has moved a ledger. |
| | Every owner that is older than the new disks writes one, and holds its answers. | Built. |
| An heir meets a lost entry. | Ask the operator again. | No. The only answer would be to drop the whole log. |
| | Replay around the gap. | Built. |
| A node of an index is lost. | Keep each inherited edge in the topic's metadata. | No. It grows with every hand-over, helps no data that is stored already, and doesn't help within one log. |
| | Search the logs. | Built. It stores nothing, so it needs no format level. |

None of the rejected options was measured, and neither was the time that a search takes on large logs. It reads every log that has held the topic, at each node that needs it.

## Wrong guesses

- The search first skipped logs whose transfers didn't name the topic's hash. A founder's partitions are never adopted, so 10 of the simulation's first 100 seeds lost records.
  That was first blamed on the proof of a batch's life, and a stronger proof changed nothing.
- Replaying around the gap seemed enough for heirs, until one seed in 700 lost a topic that had moved just before the loss. That led to `EarlierHolders`.

## What is left

- A topic whose every whole copy is lost or has expired has no name, so its later batches can't be served. That takes an owner that dies before it has finished its next checkpoint.
- [Batches of no known life](bugs/batches-of-no-known-life.md) are written off with a lost node, since they may belong to a deleted topic of the same name.
- A compacted topic [keeps the blocks of a lost catalogue](bugs/lost-catalogue-takes-whole-blocks.md), unless they could bring a deleted key back.
- Where an earlier restore had offsets given out again, a search prefers the later log's batch. If that one is lost too, it can find the one that the restore gave up.
- The BookKeeper engine doesn't search.
