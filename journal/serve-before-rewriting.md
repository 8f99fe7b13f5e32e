# Serving before rewriting

Status: built and simulated, and off by default. Start every server with `-Dcleave.continuations=true` at format level 7 to turn it on.

## The problem

Independent testing of dd0c27e showed that a change of owner is quick only when it isn't needed.

| case | what happened | why |
| --- | --- | --- |
| An overloaded partition of a million topics is split. | The worst second was 7 to 27 s. | The source walks and encodes every topic on the thread that is already full. |
| A node with 500,000 topics stalls for 0.6 s, or is killed. | Appends waited 4 to 5 s. | The heir replays 68 MB, and then writes every topic again before it serves one. |
| The hot owner's link is full. | The split took 13.6 s. | Every pull waits for one of the source's log writes. |

The aim is a wait that depends neither on the partition's size nor on its old owner.

## The protocol

Three things change. The table, its phases and its lineage stay as they are.

1. **A range comes from a log, never from a node.** A destination replays its source's live log, as a follower does. If it is that log's follower already, it has nothing to do.
2. **The source only seals.** After the cutover the destination asks it to, and is told how many entries hold the range's changes. If no answer comes within `node.timeout`, the coordinator evicts the source, and the log's close takes the seal's place.
3. **The new owner serves at once.** It writes `CONTINUE`, which names the tenure that it continues. Its appends follow as always. It then rewrites the range with a quarter of its thread, as a checkpoint would, and only then writes and reports the adoption.

```mermaid
sequenceDiagram
    participant C as coordinator
    participant S as source
    participant L as the source's log
    participant D as destination
    C->>D: INTENT
    D->>L: replay, and keep up
    D->>C: caught up
    C->>D: CUTOVER, with the lineage [source]
    D->>S: seal
    S->>D: n entries are durable
    D->>L: read up to n
    Note over D: CONTINUE, and serve
    Note over D: rewrite, and adopt
    D->>C: adopted
    C->>S: settled, so forget the range
```

A failover and a restart are the same from "read" on, with the closed end for n. Nothing is written before the cutover, so an abort has nothing to undo.

An heir rebuilds a range from its lineage like this (`LineageCheck.descent`). It goes back from the newest log, along each `CONTINUE`, until it finds an adoption or the first log. It replays that one, asking for a seal if its writer lives.
Then it applies each later log to the result, from that log's `CONTINUE` on (`ContinuedReplays`). Any number of owners may die in a row, and each adds one log to read.

### The rules

Each has a planted bug in the model.

| rule | where | without it |
| --- | --- | --- |
| An adoption is reported only when the whole range is durable in the new log. | `Continuations.wrote` | The table forgets the old log, and it expires. |
| No replay of a log starts after an open `CONTINUE`. | `Checkpointer.advance` | The heir doesn't see that the log continues anything, and drops its appends. |
| An heir applies every continuation, oldest first, and only of closed logs. | `Intake.applyLinks` | Appends are lost at the second or third failure. |
| A seal is answered only when all before it is durable. | `HandoverSource` | The source acknowledges an append that the destination never reads. |
| A source keeps a sealed range in its checkpoints, unchanged, until it is settled. | `OwnerState`, `Checkpointer.writeHeld` | A second heir starts from another state than the first did. A checkpoint used to forget idle producers even there. |
| A replay counts only if it holds a whole checkpoint. | `Replay.reaches` | A read that broke off after the seal's entry gives an empty range. |
| Expiry and backups keep every log that a lineage names. | `Table.mayReplay`, unchanged | The old log is gone when it is needed. |
| After a restore, a continuation counts only if its source's log still reaches what it had read. | `LineageCheck` | Topics point to records that were cut off. |
| If a loss was accepted since the old log began, the new owner rewrites first. | `Intake.inherit` | A follower may have read what is lost, and later acknowledgements would rest on that. |
| After an accepted loss, nothing is acknowledged until a whole checkpoint is durable. That also ends every open continuation. | `Checkpointer.followLosses` | The same. |

A source that inherits its own gift also rewrites first, since one log can't both keep a range as it was sealed and continue it.
If the old log turns out to be damaged, the items count as outdated, as after any gap in a replay, and the later logs' appends are still applied.

### What wasn't chosen

**Writing each topic whole at its first change** was the proposal. It needs a hook wherever an item changes, which is a dozen kinds of record, and it doubles the log's bytes just when the backlog arrives.
Letting the log simply continue needs no hook, and the append's path is untouched. Its price is that the second heir reads the continuing log twice.

**A seal in the log, at a fixed position,** would have the source hold its replay's start until the range is settled. Since it keeps the range in its checkpoints anyway, any later end of its log gives the same state, and nothing has to be held.

**One replay for each live log** was tried first, with ranges that it lacked waiting their turn by urgency. Two children of one split then waited for each other, in 4 of 400 seeds. Such a range now gets a replay of its own.

### Followers

A replay from nothing still takes as long as the log's checkpoint is large, so the wait is independent of size only with a follower. `FollowerPlanner` gives one to every node with 20,000 topics, however busy the others are,
and up to three to a node that is also very busy. `SplitPlanner` prefers them as destinations, and `HeirPlanner` as heirs. A follower goes by the table, so it keeps its replay when its writer gives a range away.

An operator's pace has nothing left to spare the source. It now only puts the cutover off, and the progress that is shown is the smaller of what has been replayed and what the pace allows.

## The model

`HandOverModelTest` explores every order of the steps, for one range of two items. An item is the string of its changes, and whatever may expire does so at once.

| world | appends | checkpointed items | splits | failures | other | states |
| --- | ---: | ---: | ---: | ---: | --- | ---: |
| checkpoints | 1 | 2 | 1 | 1 | | 618,985 |
| three failures | 1 | 0 | 1 | 3 | | 197,797 |
| a restore | 1 | 0 | 1 | 1 | a backup at any moment, and each log cut anywhere after it | 463,915 |
| a loss | 1 | 0 | 0 | 2 | any one entry | 42,269 |
| a loss in a move | 1 | 0 | 1 | 1 | any one entry | 115,835 |

That took 14 s on a crowded machine. Larger worlds passed once: two appends with three failures (2,956,783 states), and a loss with a split and two failures (1,624,673). Each of the 14 planted bugs is found, with a shortest story.

The model doesn't show that anything ends, has no second range or merge, and promises nothing of what was acknowledged before a loss. The simulation covers those.
It was written from the design, after the first code, and it missed the bug that the simulation found: the read that broke off, in 3 of 1,200 seeds. That rule was added afterwards.
