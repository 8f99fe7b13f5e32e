# Serving before rewriting

Status: the only hand-over. Commit f905b61c2 had it behind `-Dcleave.continuations=true`, and still has the staged copy that it replaced.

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

1. **A range can always come from a log.** A destination replays its source's live log, as a follower does. If it is that log's follower already, it has nothing to do.
   A quiet range is [pulled from the source](#a-cheap-start) instead, for as long as that answers.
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
| A topic that forgets producers in a checkpoint gets a new stamp. The model has no pulls, so only a test shows this one. | `Checkpointer.writeHeld` | A destination that had pulled it starts from another state than its own heir will. |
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
and up to three to a node that is also very busy. `SplitPlanner` prefers them as destinations, and `HeirPlanner` as heirs. A follower keeps its replay when its writer gives a range away, and takes on a new range where it meets the `CONTINUE`.

An operator's pace has nothing left to spare the source. It only puts the cutover off, and the progress that is shown is the smaller of what has been replayed and what the pace allows.

### A cheap start

A replay costs as much as the source's whole log is large: 150 to 280 MB for one partition of 62,000 topics in `large-nodes`. Among 400 nodes, moves of 400 topics took 0.5 to 6 s to catch up
where a follower took 30 to 60 ms. Drains, rebalancing and merges seldom go to a follower. Three designs were weighed.

| design | costs | why not |
| --- | --- | --- |
| The source sends the range once, with the place in its log that each chunk is as of. The destination replays from there. | the range, and the log's growth meanwhile | Thirty small moves from a hot node would each read its 20 MB a second. It needs new fields, and a source of dd0c27e needs the third design anyway. |
| The same from a follower. | the same | Most nodes have none, and its replay belongs to another thread. |
| **The destination pulls passes of changes into its memory, and the last one seals.** | the range | It is taken. |

That is the old copy without its staging, cursors, resumption and self-chosen pace, and with the same messages. So the code that an upgrade from dd0c27e needs runs every day, and not once.
Its fault was that it needed the source. Now a pull that gets nothing for 250 ms has the log replayed beside it, and whichever is ready first is used. The reverse holds too.
The heir of a destination that died while rewriting pulls the sealed range in the same way, so a second failure reads only the short continuing log.

A pull gives the source's memory and a replay its log, and a continuing log's records must apply alike to both. Everything in which the two can differ was gone through:

| difference | why it does no harm |
| --- | --- |
| the clock of a record of changes | It [did](bugs/heir-forgets-earlier-changes.md), until a clock that is ahead stopped counting as a new record. |
| notes that stay in memory on full disks | The log says that notes are missing, so every later owner doubts older connections. They also carry a stamp that no entry had, which would have made an heir doubt the whole range, so a sealing pull now causes a write. |
| producers that a checkpoint forgets | The topic gets a new stamp. |
| tombstones that were dropped before the split | Whatever is logged of a tombstone is written whole. |
| counted ages and sizes, and the watch on producers | Each owner works them out anew, and `ReplayAudit` lists them. |
| groups and transactional ids | Only logged changes alter them, apart from their records of changes. |

An earlier build forgets idle producers without a new stamp. What is pulled from one is therefore rewritten first, which lasts only until the upgrade ends.

Among 400 nodes, slow sources answered resent first pulls two or three times in 86 of 1,382 moves, so a source now answers one only once a second. And a destination whose log stalled for a moment pulled 17,000 topics
in vain from a source that was already behind, so a large range now gives the log 2 s.

A first version sent every paced move to the log. The rebalancer's moves all have a pace, so only an operator's counts now.

### Splitting again

A lineage has at most one live log, its first. Cutting over a partition that is still being rewritten would need two, and every reader of lineages would have to learn of that.
Instead the intent is granted at once, the destinations catch up meanwhile, and the rewrite gets half of the thread and four times the window. The cutover waits for its end, which took 33 ms for 25,000 topics
and 1.4 to 2.6 s for 250,000 on an overloaded core, unhurried. The controller of deletions and the waking of idle clients wait as long. So the table got no word for "served".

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

## The simulation

The combined simulation aims faults also at the seal, the first serving, the rewrite and a second continuation. Half of its clusters have followers, and `-Dsim.followers=true` gives them to every simulation.
In a sixth of its seeds an heir continues a log whose writer died while rewriting. `SimulationTest.slowRewritesKeepEveryPromise` makes that the usual case.

Ten bugs were planted in the real code, one at a time.

| planted | found by |
| --- | --- |
| The adoption is reported at once. Heirs ignore continuations, or apply only the newest. The seal is answered early. The tail isn't read. A reminder empties the range. | the simulation, each within six seeds |
| Replays start after an open continuation. A sealed topic forgets producers. A read that broke off counts. | not 1,200 seeds, though an earlier build's had found the third; `ContinuedCheckpointsTest` was written for them |
| A source continues its own gift. | not 1,200 seeds; a script in `ContinuationTest` was written for it |

The other simulations lose disks only at rest, so `LossSimulationTest.aLossOrARestoreWhileOwnersRewrite…` was added. It failed for 6 of 600 seeds at first, and passes 500 after these four fixes, of which later seeds found the middle two. Expect more in this corner.

- The search for earlier holders took a log that had only continued a range for one that held it, so whole records stayed hidden. `EarlierHolders` now applies such logs in turn.
- That fix also applied a log that came after the damaged one, which the heir then applied again. One of 40 seeds showed it after other changes had given them new histories.
- It missed a holder whose rewrite was lost, and who had since given the range away and written a whole checkpoint, in one of 250 seeds. By the code, a lost `STAGED` has that effect today.
- A topic pointed past the end of a live log, when the log that came next was lost. It now points into the lost one.

Running the old simulations for more seeds also found [a loss in the released code](bugs/undone-batches-displace-later-ones.md).

## The other design: pages on demand

[The prototype](patches/pages-on-demand.patch) writes pages of fixed ranges with a directory, and builds a page when it is first asked for. A page's changes since its checkpoint lie all over the log, so the writer also sorts summaries of its appends by page,
ten times a second, into runs that it merges four at a time. Without those the tail would be a whole checkpoint long.

It runs in one process, not in the lab. It writes a log in memory with the shipped codecs and each workload's topics, rate and skew, takes it over in each way, and checks every topic's end.
The figures are one thread's CPU time in ms, from one run each on a crowded machine, with flat topics and about 64 to a page. The network and the disks are left out, except for the last column, which charges 10 µs for a read.

| like | topics | appends a second | replay and rewrite, as today | replay only | a follower's last 100 ms | pages: the longest wait | with reads |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `hot-split`, `quick-failover` | 50,000 | 45,000 | 104 | 101 | 17 | 25 | 44 |
| `large-nodes` | 500,000 | 12,000 | 1,141 | 1,099 | 8 | 20 | 127 |
| four times as large | 2,000,000 | 12,000 | 5,653 | 5,493 | 29 | 187 | 897 |
| a tenth of `big-split` | 100,000 | 165,000 | 437 | 429 | 39 | 269 | 362 |
| `big-split` | 1,000,000 | 165,000 | 3,242 | 3,166 | 44 | 1,539 | 2,117 |
| the same, with 16 topics to a page | 1,000,000 | 165,000 | 3,306 | 3,223 | 50 | 1,191 | 3,071 |

With topics as objects, pages waited 4, 82 and 1,170 ms in the second, third and fifth rows with reads, and a follower 17, 60 and 80.

| | followers | pages on demand |
| --- | --- | --- |
| costs all the time | 1.6 to 3.6 µs an append on another node, the memory, and a read of the log | 0.4 to 1.5 µs an append on the owner, and 6 to 76% more bytes in the log |
| under overload | the wait is the same | Every page is asked for within moments, so the wait is that of loading them all. |
| a full restart, or a second failure | a whole replay | the same short wait |
| new formats | one record | pages, directories and runs; and every scan must know of absent pages |

**Followers win**, since overload is when relief is needed, and since they add nothing to the owner's thread. Slices weren't built, because the source would still do all the work.

Two guesses were wrong. Pages were expected to lose everywhere, and they do well at ordinary rates. They remain the only way to make a full restart independent of size.
And serving before rewriting was expected to be the large gain. In CPU it is 3% with flat topics and 10% with objects; what it really saves is the round trips of writing, and being able to take a range from a follower without staging it.

## Planning

`LoadSurveyor` no longer visits topics, with the switch on or off. It counts them by the map's pages and takes the load from the node's sample. A partition of 300,000 topics is surveyed in under 8 steps, where it took 293.
The owner is still asked once.

## In the lab

These are of one build with flat topics, with the switch off and on in turn. `big-split` had 14 cores and `large-nodes` the other 18 of the same machine, at the same time. Every run kept every promise, and missed its limits.

**Before [the follower's fault](bugs/large-follower-starts-over.md) was found,** no large log stayed followed for long, so these show little more than a replay from nothing. The first run lost a tenth of its CPU to its host.

| switch | `big-split`: worst second, ms | the split, s | its pause, ms | `large-nodes`: longest wait after the stall, ms | after the kill, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| off | 24,642 | 11.2 | 48 | 8,225 | 6,717 |
| on | 1,753 | 34.7 | 20 | 1,040 | 2,023 |
| off | 3,785 | 2.6 | 44 | 3,277 | 5,308 |
| on | 4,751 | 31.7 | 23 | 1,966 | 4,358 |

With the switch on, the destinations served 20 to 40 ms after the cutover, and had rewritten 250,000 topics each within 0.9 s. But the cutover came only after the burst.
The first guess was that a follower on one core can't keep up with 165,000 appends a second. A run that logged every slow read showed one that did, on a quarter of its core, while two others read the whole log again and again.
In that run a follower that had survived took over 500,000 topics with a longest wait of 395 ms.

An earlier attempt at all four workloads is worthless, since the host withheld two thirds of the CPU.

### Since that fix

These are single runs. The first four ran in pairs on one machine, whose host withheld about 4% of the CPU, which shows in every worst second.

| build | workload | worst second, ms | before the split | request to serving, ms | pause, ms | the split, s | longest wait, ms |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| f905b61c2, switch on | `large-nodes` | 430 | | | | | 432 after the stall, 502 after the kill |
| | `big-split` | 6,029 | 5,505 | about 700 | 129 | 6.2 | 7,897 |
| | `big-overload` | 7,307 | 4,489 | about 660 | 203 | 6.5 | 9,306 |
| | `hot-split` | 92 | 20 | about 360 | 30 | 0.50 | 135 |
| a rewrite that makes up for long turns | `big-split` | 4,325 | 5,407 | 235 | 66 | 3.1 | 6,685 |
| | `hot-split` | 34 | 10 | 163 | 32 | 0.44 | 53 |

- **The worst second of `big-split` is not the hand-over's.** The owner's one core also runs its sockets and a bookie, and falls 4 to 5 s behind in the five seconds before the split is asked for. The children then need 7 s to work that off.
  Only an earlier split or a cheaper append can shorten it.
- **The split's duration was the rewrite.** It took one step of 64 KB in each turn of the thread, and an overloaded thread's turns last 5 to 9 ms. It now makes up for that, and has twice as much under way.
- **28 ms of the pause in `hot-split` was one read.** A bookie forgot a fresh entry once one follower had had it. With three followers the other two went on to further bookies, over links that weren't open yet.
- **In `large-nodes` the heir's part is 35 to 40 ms.** The rest is finding out: 200 ms after the stall and 355 after the kill, and 25 to 90 to close the log.

### Replaying small entries in runs

A quiet log's entries were asked for singly. A replay now orders runs of them, once its recent entries average under 16 KB, and leaves to single reads whatever doesn't come soon. Large entries stay with those, whose pace suits slow links.
Five nodes with 200,000 topics and 2,000 appends a second each were all restarted, on 12 cores, three times each way in turn. Each replay read 20 to 29 MB in a JVM that had just started; a few shorter ones are left out.

| | singly | in runs |
| --- | --- | --- |
| a replay, s | 2.4 to 4.2 | 1.4 to 2.6 |
| the longest wait, s | 12.6, 11.6, 13.0 | 10.0, 10.4, 10.1 |

`hot-split` ran beside that on the other 20 cores, cut to 30 s. With fresh entries kept for every follower, its pause was 8 to 14 ms in six runs, and its worst second 12 to 28 ms against 11 to 48 before the split.
The staged copy had paused for 2 to 7 ms, since its last changes came with the seal's answer.

### Planning without the source

From the request to the intent took 92 ms in `hot-split` and 111 ms in `big-split`, of which the survey was 55 and 83. Among 400 nodes it took 0.64 s. After 150 ms a busy partition is therefore cut evenly by hash, from its last report.
Surveying hot partitions ahead of time was rejected, since each survey takes 45 ms of turns on the hot thread.

## What comes next

One loss is known to remain beyond the fault model. If a continuing log loses its `CONTINUE` and every reminder of it, its other appends are dropped, as they are when an unsettled `ADOPT` is lost.
