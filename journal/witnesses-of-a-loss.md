# Witnesses of a loss

## The problem

Five open bugs lost records, or hid damage, through more faults than three copies can bear. Each had a sound argument that no closer could prevent it, and each was silent: `cleave status` exited with 0.
The arguments ask only what the closer can know. Somebody else often knows better, a little later. A sixth, [cut-off nodes that outlive their epoch](bugs/cut-off-nodes-outlive-their-epoch.md), could be prevented after all, by the command instead of the node.

## Who can tell

| witness | what it knows | verdict |
| --- | --- | --- |
| The log's writer. | How many entries were durable. No tolerated fault ends a log before that, so a report is never false. | Built (`WriterWitness`). It is the only witness on BookKeeper. |
| A disk that the closer didn't have. | Each entry says how many were durable before it, and repair copies only ended ledgers. | Built (`DiskWitness`), as part of the sweep, which reads those chains anyway. |
| A group's commit. | That a reader got that far, if a reader made it. | Built, but only as a metric, an alert and a warning. Kafka lets anybody commit any offset, so a tenant could otherwise fail the status. New records also soon take the end past it, so only a scrape in between sees it. |
| A producer's sequence number. | That a batch is missing. | Not built. After every failover, a batch that overtakes a refused one shows the same gap. A gap that is never filled is rarer, but a batch that timed out or was too large leaves one too, and only the producer can tell those apart. |
| The lease holder, from heartbeats. | What the writer knows, a moment later. | Not built. It would add the case in which the writer's own disk goes back, but only while that one process lives on. On three machines, where that case is usual, the third either was away or has more on its disk than any heartbeat said. |

The first plan was the two witnesses among the clients alone. They turned out to be the weakest, since neither is certain.

## The writer's note

A witness in memory misses the likeliest story, a full restart from snapshots. So the writer keeps a note in its own folder.

Syncing it before each acknowledgement would make it a fourth copy on the append path. Writing it through a mapped page would be exact after a kill, but the node's thread could then stall on a hung disk.
Instead another thread asks the node ten times a second, and overwrites one line without a sync. An older note is still true, so nothing needs to be atomic, and a checksum rules out a torn one.

A loss that an operator has accepted only gets a warning, or every restore would end in a failed status. That leaves the question of what a returning writer acknowledged after its epoch had ended.
One design had the node remember whether it had answered the roll call, but a node that is killed before it hears anything forgets that. So the note has the time of the last acknowledgement, which is compared with the epoch's first commit.
That trusts two clocks, but only to choose between a report and a warning.

## Reports

A report is a text in `data.dir/losses`, and its count reaches the status as a symptom. Keeping it in the table would outlive the node, but would need a new change, a new command and a level, and would let a witness write to a store that may be the very thing that went wrong.
An operator dismisses a report by deleting it, as other rare decisions are made with a file.

## Silent nodes

| sign that a node won't go on acknowledging | verdict |
| --- | --- |
| It is a witness of the store's present run. | No: a node that bars the store never becomes one, and that is when the command is run. |
| Its peer port takes connections. | No: it may be frozen, or cut from the store and the others. |
| It keeps an ephemeral node in the store. | It lags by a session's timeout, and comes back with a snapshot. |
| It answers a call that the command has just made in the store. | Chosen (`RollCall`). It costs a node one watch for each connection. |
| Its machine refuses the connection. | Accepted, or every restore would need every node declared. A firewall that rejects, or a changed address, can fake it. |

The first plan refused only while silent nodes spanned two machines, since a writer needs two bookies. But on BookKeeper it needs no other node, a small cluster has two copies on one machine, and the older table may not list the second node. So one is enough.

A node could at first be cut off between its answer and the new epoch. [A second call, which stops it,](bugs/cut-off-nodes-outlive-their-epoch.md) has closed that gap.

## Reading files back

Treating a finished file as unchecked would have reused the existing reader, but a bookie vouches for nothing in such a file, so repair and closing would have waited after every file. The read-back has its own queue instead,
and takes half a second in each round of the file watcher. It adds at most one read of each byte to the scrub's three or four in a week, and about 20 MiB/s to a disk. Its cost to writers hasn't been timed.

## What was run

- Each limit's test now asserts the loss and the report, where it used to be marked as failing. `CutOffNodesIT` plays the refusal, a wrong declaration, the report, the status and the alert with real processes.
- The log's simulation runs `DiskWitness` on every node, and fails at any report. None came in its 5,000 runs. With the comparison moved by one entry, several of the first 300 seeds failed, so the simulation does reach the edge.
- `WriterWitness` isn't in the simulation. The drills with empty, old and corrupt disks, and with accepted losses, run it, and wait for a healthy status.
- [A script](patches/two-old-disks-are-reported.patch) kills four real nodes under librdkafka's load, and starts three from snapshots that are 3 s old. 865 of 19,876 acknowledged records were gone, the fourth node reported that its log
  ended after 760 of at least 1,180 entries, and the status said so. With one old disk nothing was lost, and nothing was reported in 75 s. Each ran once.
