# The audit

An independent review listed what the documents promise, before reading the code, and built a check from outside that
shares no workload, fault schedule or rule with the lab. It uses the lab only to start processes and to cut cables.

    lab/audit.sh 200 101 102    # seconds of faults, then seeds; about five minutes, and about eight cores for each seed

Even seeds keep records for 15 s, and every third has slow gossip. Seeds from 100 up add the clients and episodes of
[the second round](#the-second-round). A seed fixes the order of the episodes but not the timing,
so no two runs are alike. `AuditIT` runs a few episodes in the build. It needs network namespaces, as the lab does.

## What is promised

| | promise | where | the audit's name for a breach |
| --- | --- | --- | --- |
| 1 | An acknowledged append stays at its offset, unaltered, until it expires or its topic is deleted | guarantees | lost, replaced, invented |
| 2 | An idempotent retry is stored once, and a writer's order is kept, for stock clients and ours | guarantees, java-client | duplicated, reordered |
| 3 | `NOT_STORED` is never stored; `UNKNOWN` is stored once at most | java-client | stored though refused, duplicated |
| 4 | Only the owner acknowledges, however stale the client's ring | guarantees | not the owner |
| 5 | A reader gets each record once and in order, and is told of any gap; what it saw stays | java-client | gap or repeat, sent back, replaced |
| 6 | A topic's end covers every append acknowledged before the question | java-client | stale end, end ahead |
| 7 | Records last for `retention` at least, offsets never restart, and a late reader gets the proper error | kafka-protocol | expired early, read failed |
| 8 | A deleted topic stays deleted, and one written again is a new topic | java-client | revived, lost |
| 9 | Versions and fences only rise, a version has one content, and a ring has no hole or overlap | guarantees | went back, forked history, two rings, hole or overlap |
| 10 | A split ends within 30 s of its last progress, in one way, and a granted abort stands | guarantees | split stuck, split undone |
| 11 | A full restart keeps the cluster, its ring and its open splits | guarantees | seeded again, went back |
| 12 | One empty or old disk loses nothing; repair restores three copies, after which another may go | guarantees, operations | lost; waited in vain |
| 13 | No copy counts on a drained node | operations | lost |
| 14 | Once faults end, everything is served and every append is answered; no process exits by itself | guarantees | unanswered, append failed; waited in vain |
| 15 | All of that holds with security on, and with the settings that `keys/` hands out | security | every run is secure |
| 16 | Once a deletion is confirmed, no earlier attempt hits the new topic, whichever client made the retry | kafka-protocol | lost, replaced |
| 17 | A tail never gives up, and gets every record; one sent with no word about the end is durable all the same | java-client, architecture | left behind, replaced, lost |
| 18 | A tail is told that its topic was deleted, and then gets nothing of that life | java-client | tail misled |
| 19 | No crowd pushes out a producer that has just written, and what is turned away isn't stored | kafka-protocol | append failed, duplicated, reordered |
| 20 | A wrong suspicion fences nothing and loses nothing; the heir of a taker resumes its copy; a backlog keeps its order | architecture | lost, replaced, reordered, revived |
| 21 | A bookie's journal gives back all that it acknowledged and nothing older, though its files are used again | guarantees | lost, replaced, read failed |

**Promised, but not checked here:** the times in [guarantees](../docs/guarantees.md), other than that of a split; fsync,
which takes a real power loss; full and corrupted disks; a wiped store; backup and restore; that outsiders are kept out;
a node's limits on hostile input; look-ups by timestamp; the policy; that disk space comes back; that producers are
forgotten, which takes longer than a run, and then carry on; that a list of topics says when it is incomplete; the way past a machine lost in a full
restart; that a refusal names the best route known. The documents name the tests for those.
Ownership (4) is judged only between two looks at the table that agree, so not during a hand-over itself.

## What it does

Five nodes on five machines, three store members and two coordinators each have a namespace. Three of our clients write
(one busy, one that gives up after 0.7 s, one whose ring is usually stale), as do two stock Java producers and kcat. Others
delete topics and begin them again: ours, and stock admin clients that give up after 0.5 s and are replaced by new ones.
Our tail, a stock consumer, kcat and a reader of whole topics follow. An operator
asks for a split, move or merge every 0.4 s, and aborts one in four. Meanwhile `Saboteur` deals episodes from a shuffled deck:

- the giver, the taker, the lease holder or two of them are killed, paused or cut off, in mid-copy or just after cutover;
- three processes fail one after another; nodes pause for about as long as they may be silent;
- a node comes back with an old or empty disk, after another lagged and while another is away; likewise a store member;
- everything is killed, sometimes with a node's and a store member's disk spoiled too;
- a node is lost and a second goes as soon as repair says that it may; a drained node and another lose their disks together.

Cuts are two-way, one-way, or leave a node its log and its clients but no news. At the end a new client reads everything back.

**The checks can fail.** `RulesTest` spoils a sound record in 25 ways, and each is named. They also found the first bug below.

## What it found

**1. A late deletion destroyed acknowledged appends. Now mended, for stock clients too.** A client sent a deletion to an owner that was frozen. It sent it
again to the heir, was told that the topic was gone, and wrote to the name again. The old owner woke, read the first
request, found that it no longer served the topic, and passed the order on to the heir. Reading the code suggested it;
writers that reuse a name were then added, and lost two records in one run of 90 s. By hand it took an owner under load.

The first fix made our client's deletions name its ring, which did nothing for stock clients, nor for a request overtaken at
an owner that stays the owner. [A later one](deleting-topics.md) replaced it, and covers those too.
`FrozenOwnerIT.aDeletionLeftWithAFrozenOwner…` and `LateDeletionIT` hold it.

**2. An append after the client's own deletion could fail as `UNKNOWN`.** It went out with the old topic's sequence number,
to be refused and renumbered. If a node died with that refusal, the client could no longer tell whether the append had gone
with the old topic. It happened twice in the same run. The client now renumbers as soon as its deletion is confirmed
(`AppenderTest.anAppendAfterTheClientsOwnDeletion…`). After somebody else's deletion it can still happen, as documented.

**Not bugs.** The first two runs reported different rings under one version. Clients aren't told of a boundary that has the
same owner on both sides, so the rule was wrong; it now compares the owner of every hash. One node used up `stop.patience`,
because a slow merge was working on its last partition, as [operations](../docs/operations.md) says it would.

Reading retention, repair, the roll of a ledger against its closing, and `core/node` turned up nothing else.

## Runs

On 16 cores of a 32-core machine that other work overloaded, with data in memory. Times there mean nothing.

| code | seed | seconds of faults | episodes | appends | changes done, aborted | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| before the fixes | 1 | 90 | 14 | 198,804 | 104, 9 | findings 1 and 2 |
| with them | 1 | 190 | 14 | 395,535 | 169, 16 | passed |
| with them | 4 | 190 | 13 | 341,634 | 106, 20 | passed |
| with them | 6 | 190 | 14 | 337,536 | 129, 19 | passed |
| 0c494a8 | 11 | 120 | 14 | 232,379 | 115, 13 | passed |
| 0c494a8 | 12 | 120 | 15 | 224,169 | 89, 12 | passed |

"With them" is the commit *Refuse a deletion that was left with an earlier owner*, before it was rebased.
A second independent review repeated the audit at 0c494a8, after the last fixes: once, with two new seeds. Its count of
appends includes those answered `NOT_STORED` or `UNKNOWN` (5,722 and 5,987), all from the client that gives up early.

## The second round

A third independent review repeated the audit after deletions, live readers, failover, producers and the bookie's journal had
been changed (`3fa237f` to `c497cdf`). It added promises 16 to 21, and found that the audit hardly reached them: it
forgot no producer, wrote too little to fill a journal file between restarts, and never asked whether its tail had kept up.

- `Ambusher` plays an episode before each of the old ones. A node raises three false alarms and then really fails. An heir is
  struck once it has read ahead. A taker is killed at cutover, and half the time its heir is struck too. The controller is
  frozen, wakes, and its successor is struck. Or 90 MB are written at full speed, and in mid-flood everything is killed, or all
  nodes are, and again as they start. Three bookies that were looked at had two journal files each, so they were reusing them.
- `Crowd` sends 10,000 new producers at a topic between the writes of our client and Kafka's, which used to make it forget them.
- `Mourner` tails four names through life after life. It must hear each record and each deletion, and nothing else.

**3. A reader that was sent nothing passed.** Neither the lab nor the audit demanded that a tail reach the end, and a silent
tail has no waits to spoil the figures. The lab only counted `tail_missed`. So they could hide a broken promise 17, and [once did](readers.md#figures) in a
measurement. Both now report `left behind` (`RecordChecksTest`, `RulesTest`). No run of the real code has drawn it.

**4. A forgotten writer could get an error, where the documents promised none. Now mended.** Our client's attempt went
unanswered in a failover, and the retry met a topic that a crowd had made forget it. It failed the append as `UNKNOWN`, the
only true answer then. At first the documents were changed, and the audit allowed that one writer `UNKNOWN`. Since then
[no crowd can push out a recent writer](producers.md#a-crowd), and the audit again allows it no error at all.

**5. A list of all topics could be short without saying so.** Found by reading. The mark was added only for too many topics,
and not for a node that was silent or a partition that was changing owner. It now is (`FrozenOwnerIT.aListThatLacks…`).
A node whose own table is behind can still miss a hand-over that falls between two answers.

**Read without a finding:** the controller's three steps, against repeated and reordered messages; bookmarks, reading ahead and
resumed copies; the waiting room and `Recovery`; live cursors across deletions and hand-overs; bulk reads; and journal frames,
against BookKeeper's own replay and its mark. Finding 1 is mended, within [its stated condition](deleting-topics.md#what-cant-be-closed).
Killing a process leaves no torn frame, so this audit says nothing of the new journal in a real power loss.

On 16 cores of a 32-core machine that other work overloaded, with data in memory, one run at a time:

| code | seed | seconds of faults | episodes | appends | changes done, aborted | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 0fd4648 | 101 | 200 | 21 | 416,422 | 233, 14 | finding 4, and a mistake of the audit's |
| c497cdf, with the fixes | 102 | 200 | 25 | 763,868 | 226, 20 | passed |
| 0efb642 | 143 | 190 | 24 | 972,963 | 266, 17 | passed |
| 0efb642 | 104 | 190 | 25 | 744,072 | 221, 24 | passed |
| 0efb642 | 105 | 190 | 19 | 828,113 | 250, 17 | passed |
| 55dccf9 | 106 | 120 | 16 | 520,329 | 128, 3 | passed |

The mistake was to judge the ends of `Mourner`'s names by rules that know only one life for each. The simulator's 10,000
seeds passed with the stricter `Churner`, and the eight small workloads and `AuditIT` with the new rule.

**The new checks can fail.** With a bookie that replayed nothing from a journal file that had an old tail, the first flood
(seed 117) drew 85 complaints. With a node that showed live readers nothing, the small hot-split ended `ok: false`, with 53
topics left behind and no other violation.

### Fault tests changed in that round

| change | verdict |
| --- | --- |
| `Churner` deletes in two steps, and repeats spent deletions | **Looser in one respect, now restored.** An unanswered mark put the topic in doubt, which would have excused its loss. Only the order to delete does now. Otherwise stricter. |
| `WireIT` had `node.timeout` raised to 10 minutes | **Looser, now restored.** Hostile input that kept a node from its heartbeats would have passed. |
| the same in `StockJavaIT`, `KcatIT`, `SecurityIT` and `ConsoleIT` | Accepted: they have no faults, and assert nothing about evictions. |
| `FakeLogs` fails a read of entries that were let go, where it failed the run | As strict. It does so only for a process that read ahead, and never hands the bytes over, so an heir that needs them stalls, which fails. |
| `Scenario.delete`, in `PriorArtTest` and `HandoverRulesTest` | As strict: the deletion falls at the same moment, with the same assertions. |
| `NodeHost`'s live reader, and faults at `SUSPECTED` | Stricter. The seeds are the same, though any change alters their course. |
| `HeadStartTest`'s probe of the backlog's order | Sound: it fails if a new request may overtake, which was tried again. |
| `AuditIT` gained stock admin clients | Stricter, with the same seed and length. |
| `freeze` for `pause`; the order of waits in `LostMachinesIT`; spare bookies that join later; the held store in `BookieLogsTest`; the oldest log in `StoreDisksTest` | As strict. Each makes sure of the situation that the test is about, and no assertion or limit changed. |
| asking again for a list, a description, advice or a store's answer | Accepted. What must be answered is unchanged, and the documents don't promise it at the first try. |
| `DisksIT.corruptedFiles…` waits for a flush, after it had failed on two cores | As strict. The test was wrong: it had no file to damage yet. Its damage and checks are the same. |
| `FuzzTarget`, `Needs`, waits for a child's exit | As strict. Without `/dev/net/tun` three tests are now skipped, but not in CI. |

No workload's figures changed.

## After the last fixes

A fourth independent review repeated the audit at `83f0b8a`. **It found no lost data and no wrong answer.** Each seed was
new and was run once, under the same conditions as above. The simulator's first 20,000 seeds passed too.

| code | seed | seconds of faults | episodes | appends | changes done, aborted | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 83f0b8a | 611 | 120 | 12 | 501,574 | 148, 15 | passed |
| 83f0b8a | 612 | 120 | 18 | 432,323 | 122, 6 | passed |
| 83f0b8a | 614 | 120 | 17 | 467,031 | 137, 9 | passed |

About 8,000 appends of each run were answered `NOT_STORED` or `UNKNOWN`, nearly all for the client that gives up early.

The list above covers the four promises and [guarantees](../docs/guarantees.md), but for what it says is not checked. Only
`7368fa8` had changed the product since `0efb642`. It added two tests and loosened none. It was read without a finding:

- **Larger chunks after a slow round trip.** A pull that is sent again keeps its id and its cursor, and each answer says how
  far it reaches, so it doesn't matter which one arrives. The taker cuts its log's entry after every large chunk, so even one
  of 1 MB that ends in a topic of 10,000 producers fits. Neither the audit nor the random runs have enough topics to fill
  such a chunk, so `SlowCopyTest.theLargestChunks…` now takes one through a hand-over and a replay.
- **No brokers in an answer about the ring alone.** Stock clients name no ring version, and ours never reads that list.

**Not measured:** a pull is sent again every 250 ms, and once its answer has left, the giver answers afresh. On a link too
thin to carry a chunk in that time, copies of it would queue, and the slow round trip would make the next one larger. The
link's queue is bounded, and that can cost only time.

## The report of two owners at scale

[At scale](../docs/at-scale.md) puts one `TWO_OWNERS` report down to clocks. The second review read the results of all 29
load machines, from that run and from its repeat. **It agrees, on strong evidence that falls short of proof.**

The rule objects if the old owner acknowledged an attempt that was sent after the new owner's first answer. It allows
nothing within one machine, and 100 ms between two. Here the excess was 116.9 ms, between parts 72 and 54.

| seconds, by each machine's own clock | part 54 | part 72 | difference, ms |
| --- | --- | --- | --- |
| last attempt sent that the old owner acknowledged | 46.773 | 46.910 | 137 |
| first client takes the new ring | 46.785 | 46.924 | 139 |
| first answer from the new owner | 46.793 | 46.938 | 145 |

- **The whole hand-over is shifted**, by about the 144 ms that the clocks are said to have differed. An old owner that went
  on too long would delay the first row, but would hardly treat all 35 clients of one machine alike, and those of another not.
- **By any one clock the order is right.** On all 29 machines the last such attempt came 18 to 50 ms before the first answer.
- **Clocks were certainly off.** One load machine saw the cutover 56 ms before the coordinator's stamp on it.
- **With the clocks set, the shift is gone.** In the repeat the machines' first answers lie within 12 ms, against 145, and
  the order holds across all of them by 81 ms, with no allowance.
- No other rule objected, and all 58,036,001 appends were read back in order.

**What can't be verified.** The measured offsets aren't among the results, and were taken after the run. So the 144 ms and
the corrected margin of 14 ms can't be recomputed, though both fit the above. Only each machine's summary was fetched, not
its appends, and the old owner logs no time for its seal. The shift is inferred from the very hand-over that it excuses,
so a real overlap of a few milliseconds, seen only between machines, can't be excluded. The repeat's hand-over was slower
and had another taker, so it is no replay. That run's verdict stays a failure, explained.

The same allowance means that a pass across machines doesn't rule out an overlap of under 100 ms between two of them. Runs
on one machine have one clock, and allow none. Recording each machine's offset in its result would settle the next case.

## Changed fault tests

- **Forgotten producers.** No real process forgets one within 10 minutes any more. So the two tests of that in `KcatIT` and
  `StockJavaIT` became `CrowdedTopicIT`, whose node has a clock that can be put forward, and `Crowd` now tests that nobody is
  pushed out. Forgetting amid lost answers is left to `AppenderModelTest`, which has gained it.
- **`WireIT.connectionsThatStall…`** first demanded that one given connection of ten be dropped, then any one, and now all
  ten, as well as an append of 1 MB meanwhile. The wait is the same. It is stricter than it ever was. No version tells the
  2 s limit under pressure from the ordinary 30 s, since it waits for 60.
- **`ControlPlaneIT.appendsGoOnWithTheStore…`** waited for a coordinator to log that its lease had lapsed, which it learns
  only from its session ending. It now sleeps for two leases. Every assertion is unchanged, and the store is frozen for
  longer than any session lasts, so it is as strict. It doesn't observe a session's end while the store is frozen.
- **The lab's wait for a server's exit** (76e734a, checked by the second review) polls `isAlive` each millisecond instead of
  using `onExit`. It weakens no test. The limit is still 60 s, and running out still throws, with the same consequences.
  `isAlive` turns false only once the JVM has reaped that very child, so no restart or change of disk can come sooner than
  the exit, and a server that hangs on SIGTERM still fails. No fault, seed or assertion changed. The wait may end about 1 ms
  later, and an interrupt now fails it. In JDK 17 `onExit` does look the process up by its id, but the review didn't
  reproduce a reuse. One was
  [seen later](steady-tests.md), and nothing uses it now.
