# The audit

An independent review listed what the documents promise, before reading the code, and built a check from outside that
shares no workload, fault schedule or rule with the lab. It uses the lab only to start processes and to cut cables. Seven
later reviews, each by somebody new, repeated it, and extended it where the system had changed. In [the last of them](#the-last-round),
`09f9e5e` passed five seeds. A sixth failed, because the audit gave a paced copy less time than its pace asked.
[The review for 0.2.0](#the-review-for-020) came after those, and added seeds from 1000 up.
[The latest](#partitions-settings-tenants-and-bookkeeper) covers partitions, settings, tenants and the second engine. `7187dd7` passed its four seeds.

    lab/audit.sh 200 812 813    # seconds of faults, then seeds; about five minutes, and about eight cores for each seed

Even seeds keep records for 15 s, and every third has slow gossip. Seeds from 100 up add the clients and episodes of
[the second round](#the-second-round), and from 800 up also those of [the third](#the-third-round). From 2000 up they also strike
[followers](log-follower.md) and [silence the lease holder](silent-machines.md). Clocks jump only where
libfaketime is installed, and the output says which it was. A seed fixes the order of the episodes but not the timing,
so no two runs are alike. The build runs a few of the first round's, which needs network namespaces, as the lab does.

At first the build ran only seed 2. An independent review pointed out that its records expire before most can be read back,
so a loss could hide behind an expiry. `AuditIT` now runs seed 1, where any expiry is a finding and every acknowledged
append must be read back (57,387 records in its first run), and `AuditWithExpiryIT` keeps seed 2. The review also saw an
audit that had stopped early report every topic as `lost`, since it had read none back. Such a run now ends with
`UNFINISHED` and the reason. It still fails, and still reports what it did see, such as a replaced or reordered record.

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
| 19 | No crowd pushes out a producer within 10 minutes; a newcomer is turned away instead, and then nothing is stored | kafka-protocol | append failed, duplicated, reordered |
| 20 | A wrong suspicion fences nothing and loses nothing; the heir of a taker resumes its copy; a backlog keeps its order | architecture | lost, replaced, reordered, revived |
| 21 | A bookie gives back all that it acknowledged, wherever a kill meets its writing or its start | guarantees | lost, replaced, read failed |
| 22 | One bookie's damaged, shortened or missing files cost no record and give no wrong one, whether it is down or running | guarantees | lost, replaced, invented, tail failed |
| 23 | Wall clocks may be wrong or jump: nothing expires early, no producer is forgotten, and nothing stops | guarantees, deploying | expired early, duplicated; waited in vain |
| 24 | Evicting a process that seems to have gone is safe, also if it lives on or is back at once | guarantees | not the owner, lost, stale end |
| 25 | A client finds the heir through the questions that nodes hold, and its ring never goes back | java-client | unanswered, went back, two rings |
| 26 | A tail follows each hand-over by itself, quiet topics included, and may begin in the middle of one | java-client, kafka-protocol | left behind, gap or repeat |
| 27 | A split that has just ended can be looked up, so a request that is repeated with its key starts no other | the command's help | split forgotten |

**Promised, but not checked here:** the times in [guarantees](../docs/concepts/guarantees.md), other than that of a split, and so the
longer wait on a slow machine, since each node here has its own; fsync, which takes a real power loss; full disks; a store
member's corrupted disk; a wiped store; backup and restore; that outsiders are kept out; a node's limits on hostile input;
look-ups by timestamp; the policy; that disk space comes back; that a list of topics says when it is incomplete; the way past
a machine lost in a full restart; that a refusal names the best route known. **Too slow for a run:** the scrub, which first
starts after 15 minutes; that producers are forgotten and then carry on; retries after over 5 minutes. The documents name the
tests for all those. Ownership (4) is judged only between two looks at the table that agree, so not during a hand-over itself.

## What it does

Five nodes on five machines, three store members and two coordinators each have a namespace. Three of our clients write
(one busy, one that gives up after 0.7 s, one whose ring is usually stale), as do two stock Java producers and kcat. Others
delete topics and begin them again: ours, and stock admin clients that give up after 0.5 s and are replaced by new ones.
Our tail, a stock consumer, kcat and a reader of whole topics follow. An operator
asks for a split, move or merge every 0.4 s, and aborts one in four. Meanwhile `FaultInjector` deals episodes from a shuffled deck:

- the giver, the taker, the lease holder or two of them are killed, paused or cut off, in mid-copy or just after cutover;
- three processes fail one after another; nodes pause for about as long as they may be silent;
- a node comes back with an old or empty disk, after another lagged and while another is away; likewise a store member;
- everything is killed, sometimes with a node's and a store member's disk spoiled too;
- a node is lost and a second goes as soon as repair says that it may; a drained node and another lose their disks together.

Cuts are two-way, one-way, or leave a node its log and its clients but no news. At the end a new client reads everything back.

`RulesTest` spoils a sound record in 26 ways, and each is named. Until the last round, all runs were on 14 or 16 cores of a 32-core
machine, mostly overloaded, with data in memory. Times there mean nothing. Counts of appends include those that were refused.

## The first round

**1. A late deletion destroyed acknowledged appends.** A client sent a deletion to a frozen owner, had it confirmed by the
heir, and wrote to the name again. The old owner woke and passed the first request on. [Mended](deleting-topics.md), for stock
clients too (`FrozenOwnerIT.aDeletionLeftWithAFrozenOwner…`, `LateDeletionIT`).

**2. An append after the client's own deletion could fail as `UNKNOWN`,** because it went out with the old topic's sequence
number. The client now renumbers as soon as its deletion is confirmed (`AppenderTest.anAppendAfterTheClientsOwnDeletion…`).

One rule was wrong: clients aren't told of a boundary with the same owner on both sides, so it now compares owners of hashes.
Seed 1 drew both findings. With the fixes seeds 1, 4 and 6 passed, and at `0c494a8` a second review passed 11 and 12.

## The second round

- `ShortcutFaults` plays an episode before each of the old ones. A node raises three false alarms and then really fails. An heir is
  struck once it has read ahead. A taker is killed at cutover, and half the time its heir is struck too. The controller is
  frozen, wakes, and its successor is struck. Or 90 MB are written at full speed, and in mid-flood everything is killed, or all
  nodes are, and again as they start.
- `ProducerEviction` sends 10,000 new producers at a topic between the writes of our client and Kafka's.
- `RecreatedTopicReader` tails four names through life after life. It must hear each record and each deletion, and nothing else.

**3. A reader that was sent nothing passed,** in the lab and in the audit, and [once did](readers.md#figures) in a measurement.
Both now report `left behind`.

**4. A writer that a crowd had pushed out got `UNKNOWN` in a failover** (seed 101), where the documents promised no error.
Now [no crowd can push out a recent writer](producers.md#a-crowd).

**5. A list of all topics could be short without saying so,** if a node was silent or a partition was changing owner. Found by
reading, and mended (`FrozenOwnerIT.aListThatLacks…`). A node whose own table is behind can still miss a hand-over.
[Whole lists](listing-topics.md) have since replaced that design.

Seeds 102, 104, 105, 106 and 143 then passed, from `c497cdf` to `55dccf9`, and at `83f0b8a` another review passed 611, 612 and
614. Each had 120 to 200 s of faults, and 430,000 to 970,000 appends. With a bookie made to skip part of its replay, the
first flood drew 85 complaints. **Not measured:** on a link too thin to carry a chunk in 250 ms, repeated pulls would queue
copies of it. That queue is bounded, so it can cost only time.

## The third round

Since `9d7d548` the bookie's files, expiry, crowded topics, eviction and the hand-over of tails had all changed. A fifth review
added promises 22 to 27. The audit had damaged no file and moved no clock, had never let a living node look dead, and asked
only at the very end whether its tail had kept up, when a later hand-over could have saved a stranded one. Now:

- `EvictionFaults` plays an episode before each of the others. Three nodes are killed within moments and started at once. One is
  killed again just as it has joined. A node lives on while its peer port answers with resets, and the coordinator's log shows
  that it is evicted as gone. Or the operator stands back, and after each single change every followed topic gets a record,
  which the tail must have before the next change begins.
- `FileCorrupter` lets one bookie lag and kills a writer, and then scribbles on, zeroes, shortens or deletes another bookie's entry files
  and index, while it runs or is down. It keeps to one node, since damage that nobody reads stays until the scrub.
- `Clocks` sets the servers' wall clocks ahead by 20 s, 2 hours or 30 days, and back, every 4 s, together or each by itself.
- `LateTail` begins one new tail after another, whatever is going on. Each must catch up, and then get what is written next.

**6. After a clock had been ahead, splits were forgotten as they ended. Now mended.** The table keeps the last 64, and chose them
by their dates. Once 64 had dates in the future, each new one was dropped by the very commit that ended it. Nobody could then
wait for it, and a request repeated with its key would have started a second split. No record was at risk. No rule objected:
the summaries of seeds 802 and 803 showed dozens of changes that were last seen open. The table now keeps them in the order in
which they ended (`TableTest.theSplitsThatEndedLast…`), and the audit has a rule for it.

**Known, and seen again:** after a start, repair asks each copy only for its last entry. So a bookie that has lost an older file
can count as whole until a reader or the scrub meets the hole, and `cleave status` says nothing meanwhile.

| code | seed | seconds of faults | appends | changes seen done, aborted | evicted as gone | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 828398e, with the earlier audit | 801 | 150 | 449,289 | 156, 18 | not counted | passed |
| 828398e | 802 | 200 | 695,320 | 144, 23 | 23 | no rule objected; finding 6 |
| 828398e | 803 | 200 | 740,105 | 159, 11 | 20 | no rule objected; finding 6 |
| bf9e96b | 804 | 200 | 749,614 | 193, 32 | 22 | passed |
| bf9e96b | 805 | 190 | 903,938 | 226, 29 | 13 | passed |
| c86e4bc | 806 | 190 | 966,542 | 208, 10 | 27 | passed |
| 9907928 | 807 | 130 | 669,231 | 182, 22 | 21 | passed |

Each seed was new and was run once. In 802 the resets went both ways, and the node was evicted only as silent. In 806 a paced
split delayed the final read until all had expired, so only its live readers count. Every round therefore needs an odd seed.

**The new checks can fail.** Each of these was put into a copy of the code:

| fault put in | what the audit said |
| --- | --- |
| a running bookie says "never had it" of a damaged entry | tails failed from the first episode on, since acknowledged records had gone, and a `LateTail` was left behind |
| ages follow the store's wall clock | `expired early`, 3,824 times |
| a tail that isn't told of refusals ignores two new rings in three | `left behind`, at two of six roll calls, with their wait cut to 15 s |
| … or one in four | nothing, in one episode, so a fault that strands a tail seldom needs several |

`split forgotten` has so far failed only in `RulesTest`.

Apart from the runs, each file of a small index was deleted, and was shortened, zeroed and changed at up to 300 places. The
bookie's store started with every entry each time. `IndexDamageTest` keeps a few of those places.

## The fourth round

A sixth review compared the README and [guarantees](../docs/concepts/guarantees.md) with the list above, read the
rules, and ran three new seeds, once each and with the audit unchanged. **`9907928` passed all three, and nothing was found.**
Each had 200 s of faults, with jumping clocks and a full restart. 809 and 810 ran side by side.

| seed | appends | acknowledged | read back at the end | changes seen done, aborted | evicted as gone | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 809 | 720,510 | 368,156 | 368,436 | 220, 18 | 18 | passed |
| 810 | 743,047 | 384,475 | none: all had expired | 217, 19 | 26 | passed, on its live readers only |
| 811 | 1,081,847 | 434,158 | 434,476 | 244, 17 | 29 | passed |

Nearly all the appends that weren't acknowledged are `ProducerEviction`'s, turned away as they should be. The 280 and 318 records beyond
those acknowledged are among the 1,233 and 1,230 whose fate was `UNKNOWN`. In 810 one slow move, which kept making progress,
put off the final read by 75 s, as in 806. So that seed says nothing of a record that no live reader had fetched.

**What these runs didn't reach.** Ten minutes deal only part of `FaultInjector`'s deck. Its strike at a hand-over came once, at a
merge within one node, though `ShortcutFaults` killed a taker five times and other faults fell among the operator's changes. Only
809 scribbled on an index's table file, and no bookie reported that. The lease and the grace were 3 s, not the defaults.
Data was in memory, so nothing here tests the bookies' syncs.

**Where the rules see less than the list suggests:**

- The store's refusal of a low fence or an old version (9) is judged by its effects, in the history and the rings. The audit
  sends no such write, and freezing a coordinator needn't draw one. `TableWriterTest` sends them.
- A look whose fence and version are both lower is put down to a deposed holder and skipped. So a restart into an older table
  (11) would show later, as `forked history`, and not at once.
- `split stuck` (10) trusts the coordinator's own count. By the audit's clock, every split must end within 100 s of the last
  appends' answers.
- Only our client says which node acknowledged (4). The operator never sets out to repeat a request with its key (27).
- `RecreatedTopicReader` accepts an expiry without asking the record's age, and takes any other failure for a deletion (18).
- A kcat that fails, exits or falls behind draws no complaint. None failed or exited here.
- No rule demands a least amount of evidence, as 806 and 810 show. Read the summary, and not only the verdict.

Two things that guarantees says were missing from both lists above: that appends go on while the store or every coordinator is
away (`ControlPlaneIT`), and that racing seeders make one ring (`TableWriterTest`). The audit checks neither.

## The fifth round

One more fix followed: [clients aren't sent ahead of a live giver](hand-over.md#clients-that-came-too-early). A seventh review
read it, and ran two new seeds, once each and with the audit unchanged. **`b11bbed` passed both.** Each had 200 s of faults,
with jumping clocks, while the test suite shared the machine.

| seed | appends | acknowledged | `UNKNOWN` | read back at the end | changes seen done, aborted | evicted as gone | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 813 | 1,086,717 | 433,644 | 621 | 433,737 | 299, 26 | 25 | passed |
| 815 | 941,383 | 413,990 | 1,309 | 414,432 | 270, 10 | 27 | passed |

A taker was killed four times, and 813 struck two splits, one by cutting its giver and a coordinator off from news. 815 killed
all nodes at once, but neither seed drew a full restart with the store, or cut a giver off from its clients alone.

Reading found no way to a wrong answer, or to an old ring for good: a refusal always brings the ring, and a giver knows of the
cutover before it seals. The price named there is a little wider, though. A client that can't reach a live giver waits until the
adoption is committed, and so for any coordinator or store that is away just then. Stock clients, and ours when new or
refused for another reason, can still be sent ahead.

## The last round

Bookies then began to pass the page cache by, a very fast log to checkpoint more slowly, and questions for the ring alone to be
answered in one place. An eighth review found that the documents promise nothing new, and ran six new seeds on `09f9e5e`, once
each and with the audit unchanged. **Five passed, and one failed through a flaw in the audit. No fault was found in Cleave.**

They ran three at a time on 28 cores, for 200 s of faults, with jumping clocks. **Data was on a real disk** (ext4), and no bookie
fell back to the page cache. The last three were chosen for drawing a full restart and damaged files early. All six had both, and
in 816, 818 and 843 a node and a store member also came back from that restart with an old or empty disk.

| seed | appends | acknowledged | `UNKNOWN` | read back at the end | changes seen done, aborted | evicted as gone | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 816 | 954,487 | 416,770 | 1,456 | 19,403: the rest had expired | 226, 14 | 26 | passed |
| 817 | 967,486 | 409,495 | 894 | 409,763 | 212, 13 | 14 | passed |
| 818 | 1,206,392 | 491,099 | 396 | never reached | 192, 17 | 14 | **failed**; finding 7 |
| 827 | 963,235 | 435,152 | 1,480 | 435,583 | 257, 22 | 24 | passed |
| 835 | 979,022 | 421,854 | 1,099 | 422,137 | 268, 17 | 26 | passed |
| 843 | 886,802 | 405,909 | 1,336 | 406,413 | 218, 20 | 24 | passed |

**7. The audit waits 100 s for open splits, whatever their pace.** In 818 its operator had paced a merge at
between 101 and 120 topics a second, going by the size of the pulls. That copied 14,301 topics in 139 s, none of them twice, and
was completed. Its progress was recorded at least every 0.4 s, through a failover. This is what
[guarantees](../docs/concepts/guarantees.md#3-a-split-ends) allows, but the audit had given up by then. Slow copies had delayed 806 and 810 too.

It then judged a record with no final read, while its writers still ran, and so also reported `lost`, `end ahead`, `invented`
and `unanswered`. The first two compare with that read, and the others with a list of appends that was still growing. The few
that were printed all fit this, but a real one among them can't be ruled out. No other rule objected. That audit wasn't run again,
and **its verdict stays a failure, explained.** The flaw can fail a sound run, but not pass a bad one.

Since then, copies that kept three quarters of their pace over the wait, and no others, get a second one. An independent review
agreed that the audit was wrong and Cleave right, but found that replacement **looser, and mended it**: the second wait was a flat
100 s again, and now fails as soon as a copy falls below that share, and listing the splits no longer has 100 s of its own.
It then ran 818 once with the mended wait, for the same 200 s, on 12 shared cores and a real disk. That run passed but never
reached the second wait, so that code has only been read, and the first run's failure stands. A further review read
the mended wait and found it as strict. It can still fail a sound copy that needs over 200 s.

**The slower checkpoints** begin far above the audit's load, so `workloads/extra/high-rate-faults.yaml` was written and run once,
alone on 28 cores. It sends 130,000 appends a second, with about 45 MB of payload to one log. In mid-split the owner was killed,
its heir 7 s later, and everything 12 s after that. Every promise was kept, all 10,253,750 appends were read back, and the split
was completed with no topic copied twice. The three replays of that log read 38, 41 and 43 MB. Reading found no way to a wrong
one: the pace only sizes a checkpoint's steps, and a replay's start moves only with what has been written.

**Not reached:** a power loss. Killing a process tests neither the syncs nor the rewriting of a file's last block.

## The report of two owners at scale

[At scale](runs-at-scale.md) puts one `TWO_OWNERS` report down to clocks. The second review read the results of all 29
load machines, from that run and from its repeat. **It agrees, on strong evidence that falls short of proof.**

The rule objects if the old owner acknowledged an attempt that was sent after the new owner's first answer. It allows
nothing within one machine, and 100 ms between two. Here the excess was 116.9 ms, between parts 72 and 54.

- **The whole hand-over is shifted** between those two, by 137 to 145 ms, and their clocks are said to have differed by 144.
- **By any one clock the order is right.** On all 29 machines the last such attempt came 18 to 50 ms before the first answer.
- **Clocks were certainly off.** One load machine saw the cutover 56 ms before the coordinator's stamp on it.
- **With the clocks set, the shift is gone.** In the repeat the order holds across all machines by 81 ms, with no allowance.
- No other rule objected, and all 58,036,001 appends were read back in order.

**What can't be verified.** The offsets were measured after the run and aren't among the results, and the shift is inferred from
the very hand-over that it excuses. So a real overlap of a few milliseconds, seen only between machines, can't be excluded, and
that run's verdict stays a failure, explained. Nor does a pass across machines rule out an overlap of under 100 ms. Runs on one
machine allow none. Recording each machine's offset in its result would settle the next case.

## Changed fault tests

Those that changed up to the second round were checked by a review that hadn't changed them. No workload's figures changed.

| change | verdict |
| --- | --- |
| `Churner` deletes in two steps, and repeats spent deletions | **Looser in one respect, now restored.** An unanswered mark would have excused a topic's loss. |
| `WireIT` had `node.timeout` raised to 10 minutes | **Looser, now restored.** Hostile input that kept a node from its heartbeats would have passed. |
| the same in `StockJavaIT`, `KcatIT`, `SecurityIT` and `ConsoleIT` | Accepted: they have no faults, and assert nothing about evictions. |
| asking again for a list, a description, advice or a store's answer | Accepted. The documents don't promise it at the first try. |
| `NodeHost`'s live reader; `AuditIT`'s stock admin clients; `WireIT.connectionsThatStall…` | Stricter. The last doesn't tell the 2 s limit under pressure from the ordinary 30 s, and never did. |
| `ControlPlaneIT.appendsGoOnWithTheStore…` sleeps for two leases | As strict, though it doesn't observe a session's end while the store is frozen. |
| `DisksIT.corruptedFiles…` waits for a file to damage; `freeze` for `pause`; waits in `LostMachinesIT`, `BookieLogsTest` and `StoreDisksTest` | As strict. Each makes sure of the situation that the test is about, and no assertion or limit changed. |
| `FakeLogs`, `Scenario.delete`, `HeadStartTest`'s probe, `FuzzTarget`, `Needs`, [the wait for a server's exit](steady-tests.md) | As strict. Without `/dev/net/tun` three tests are skipped, but not in CI. |

Later, no real process could be made to forget a producer within 10 minutes. So the two tests of that in `KcatIT` and
`StockJavaIT` became `CrowdedTopicIT`, whose node has a clock that can be put forward, and `ProducerEviction` tests that nobody is pushed
out. Forgetting amid lost answers is left to `AppenderModelTest`.

`RingWaitsTest` kept every assertion when the fifth round's fix changed it, but now supplies the comparison of versions itself.
`TableTest` checks the real one, except for a client that is ahead of the node and for a ring that changed no route.

The last review checked two more. `EpisodeSchedule` deals the same episodes in the same order for a seed, after the same waits. And the parts
of a run may now differ in how long before a phase's end they struck, but must still agree on the victims, strike together, and
each land within the phase. Both are as strict.

## The review for 0.2.0

Much was added for 0.2.0 that can lose or repeat a record: relays, a streamed hand-over, the gateway, consumer groups, disk
identities and a reserve on full disks. An independent review, which had written none of it, did three things. It extended the
audit to those paths, it ran the earlier reviews' reproductions again and took each fix out, and it read every test that had
been changed. **The audit found no lost, repeated or reordered record.** Aimed trials found two faults that it can't easily reach: a paused
gateway brought deleted topics back, and librdkafka could store a batch twice in a failover. Both are mended, and so are one flaw
in the audit and two loosened tests. One run ended with appends unanswered, after a stock producer had
failed, which was [mended later](#swapped-addresses-made-a-java-producer-hang).

### What is promised now

The 27 promises [above](#what-is-promised) stand. These are new, and seeds from 1000 up check them.

| | promise | where | the audit's name for a breach |
| --- | --- | --- | --- |
| 28 | All of the above holds for appends that go through relays, and only the owner acknowledges them | architecture | as above |
| 29 | A copy that a relay delivers late doesn't bring a deleted topic back | [relays](relays.md) | revived, listed though deleted |
| 30 | Killing or pausing a gateway costs a retry, and never a lost, repeated or reordered append | gateway | lost, duplicated, reordered |
| 31 | Nodes may come back at each other's addresses | guarantees | lost, replaced; waited in vain |
| 32 | A start without volumes loses nothing once they are back | operations | lost, replaced, stale end |
| 33 | A swapped volume is refused, and a clone costs no more than a restart | guarantees | lost, not the owner; waited in vain |
| 34 | Full disks still serve reads and failovers, say so, and take appends again when there is room | guarantees | stored though refused; waited in vain |
| 35 | Only a confirmed request shortens the retention. A dry run, or one process's own setting, doesn't | operations | retention shortened, expired early |
| 36 | A list of topics is whole or fails, and names no topic twice and none that is deleted or invented | guarantees | not listed, listed twice, invented name |
| 37 | A confirmed commit stands, and a group is given every record | consumer-groups | commit lost, group skipped, left behind |
| 38 | Evicting a hot node early is safe, even if it is alive | guarantees | not the owner, lost, stale end |
| 39 | A topic's partitions are created, grown and deleted as a whole, and a new topic inherits nothing (added after this review) | topic-partitions | half created, half grown, half deleted, id reused, offsets inherited, wrong offset |

- `RelayRace` pauses a relay, or delays its messages, while 160 new topics are written and deleted. Then the relay goes on.
- `VolumeFaults` gives two to five nodes each other's addresses, starts one to five without their volumes, swaps two volumes,
  lets a clone take over from a paused original that then wakes, or fills three to five disks and strikes a node meanwhile.
- Two gateways are killed and paused every few seconds. Java's producers, consumers and admin clients use them, and so does kcat.
- `Listers` lists all topics through Cleave's client, the admin API, and Kafka's admin client with and without a gateway.
- `RetentionChanges` changes the retention every 1.5 s, and asks for a retention of 1 s without confirming it.
- `GroupClients` has four members in one group, which keep rebalancing, and six groups whose every commit is read back.

Every node relays (`relay.above=1`). Seeds from 2000 up also have all the older episodes, and treat every node as hot. The build
runs seed 1001 for 25 s, as `AuditWithRelaysIT`. With the relays' check for deletions taken out, that run reported 50 topics as `revived`.

### The runs

Each had real processes and a real disk, on a 32-core machine whose load average was between 20 and 200.

| seed | seconds of faults | acknowledged | read back at the end | changes seen done, aborted | verdict |
| --- | --- | --- | --- | --- | --- |
| 1003 | 200 | 433,032 | 434,109 | 199, 45 | passed, before groups were added |
| 2005 | 200 | 402,135 | 403,427 | 167, 23 | passed, before groups were added |
| 1005 | 150 | 271,617 | 272,468 | 81, 17 | passed |
| 2006 | 150 | 297,971 | 5,145: the rest had expired | 105, 28 | passed |
| 1002 | 100 | 235,762 | 15,106: the rest had expired | 94, 21 | passed |
| 2007 | 240 | 537,327 | 538,893 | 203, 28 | passed |
| 1009 | 200 | 396,525 | 398,435 | 130, 29 | passed |
| 1011 | 200 | 532,830 | 534,061 | 258, 18 | passed, with the two fixes below |
| 2009 | 200 | 528,200 | never reached | 229, 25 | **unfinished**; see [swapped addresses](#swapped-addresses-made-a-java-producer-hang) |
| 2009 | 200 | 546,846 | 547,492 | 229, 21 | **failed**, with a change that was then taken out; see the same |

On so busy a machine a gateway took up to 12 s to start, so both were often down at once, and their clients did about a third as
much as the others.

**An unfinished audit still accused the cluster.** The first run stopped early, through a mistake in the new episode for full disks,
and reported 2,384 records as `invented`. Its writers were still running, and the rules copied the list of appends before the list
of answers. They now copy it last. That seed was run again once the episode was mended.

### A paused gateway brought deleted topics back

Relays have tickets so that a late first batch can't create a topic again after its deletion. Reading showed that the gateway had
nothing of the kind. To try it, a gateway was paused, ten new topics' first batches were sent to it and the connections closed. The same
batches were stored directly, and the topics deleted. When the gateway woke 35 s later, **3 of the 10 were back**, each with a record that had
been acknowledged in its earlier life. The gateway does drop a closed connection's batches, but that raced with sending them. The
audit can't reach this, because its pauses are shorter than a stock producer's timeout.

| option | verdict |
| --- | --- |
| tickets, as for relays | A ticket shows when the gateway sent a batch, and the gateway sends it afresh. The stock producer can't carry one. |
| look for the connection's end before sending | On a machine that was frozen, the end may arrive seconds after the request. |
| count the pause against the request's timeout | Chosen. The gateway already drops a batch before its producer's own timeout, but counted from when it read the batch. |

`PauseDetector` does that, and the same trial then brought back 0 of 40. It relies on a clock that runs through the pause, so it narrows
the gap and doesn't close it. [The gateway's document](../docs/operating/gateway.md#what-a-client-sees) says so. No test in the build pauses a real gateway
for that long: `PauseDetectorTest` and `AppendRouterTest.aBatchThatIsOverdue…` hold the two halves.
[Topic ids](topic-partitions.md#what-a-review-found) later closed that gap for appends.

### librdkafka could store a batch twice in a failover

[The gateway's journal](gateway.md) notes that librdkafka renumbers its batches when one is called out of order. The same can happen
without a gateway. An owner stores batch 1 and dies before it answers. Its heir is still replaying when the producer sends batches 1
and 2, so it refuses both after 250 ms. It is ready when batch 3 comes, and calls that out of order.

A scripted broker gave kcat (librdkafka 2.0.2) a timeout, "not the leader" and "out of order" for three batches in flight. kcat sent all three
again with a new epoch, which Cleave would store as new. With "not the leader" as the third answer, it kept their numbers. So a node
now gives that answer to the four batches behind one that it refused (`RefusedBatches`). After those it says "out of order" again, since a
producer that has given a batch up must hear of the gap. The duplicate was never seen on a real cluster: the window is short, and the
audit has only two kcat writers. The node remembers 65,536 pairs of producer and topic, so a larger failover can still meet it.

### Swapped addresses made a Java producer hang

In seed 2009 some appends were still unanswered 100 s after the last fault, in a healthy cluster, so nothing was read back. Just after
three nodes had swapped addresses, one stock producer had logged `There are no in-flight requests for node 3` from its I/O thread. Kafka's
client 4.4 reacts to `REBOOTSTRAP_REQUIRED` by closing all its connections, in the middle of its loop over received answers. The next
answer then throws, the rest are dropped, and their appends wait for the delivery timeout. That cause is inferred from the stack trace and the
client's code, since the audit doesn't say whose appends were unanswered. The bug is the client's, but a node's new refusal of a
client that means another node set it off.

We first tried letting that client in at any node of its own cluster (9fb8412), and ran seed 2009 on that. Every append
was answered and read back, but a stock consumer's request for its topics' ends timed out after 60 s. It had probably kept a connection to the wrong node,
which is what the refusal exists to prevent. So that change was taken out again. Clients that name no node may be exposed to the same wait.

**The mend lets that client ask the wrong node for metadata, and hangs up on anything that is meant for one node.** It never sees the error, and it can't stay
at the wrong node. Simply hanging up would leave a client whose every address is wrong with nobody to ask, until it had found all of
them failing at once and gone back to its bootstrap list. That is still what happens at another cluster's address, which must tell it nothing.
`SwappedAddressesIT` gives a producer, a group member and an admin client nothing but wrong addresses. It caught a flaw in the first version, which allowed
only Metadata: a producer asks for its id first, was disconnected for that, and took 25 s to get any metadata. Requests that any node can answer
are now allowed too. Another of its tests
sets off the hang itself: a busy producer meets a wrong node while answers from a right one are waiting. With the mend taken out, that producer logged the
same `no in-flight requests` and an append went unanswered for the test's 60 s. With it, all 25 tries pass. Nine real swaps under 16 stock producers
didn't set it off even without the mend, so only that test and the audit guard it. Seed 2009 then passed with 200 s of faults and 480,727 records read back. The
audit has gained episodes since, so that run wasn't the same history.

That run also reported that a paused node had exited by itself. Its log shows a tidy stop, as after a signal, in the second in which the
shell that had started the audit ended. We put it down to that, without proof.

### The earlier findings, reproduced again

Each script that had shown a fault was run once against the mended code. Then each fix was taken out of a copy of the code, several
at a time where they are unrelated, and the tests named here failed.

| the fault | what its script showed now | fails without the fix |
| --- | --- | --- |
| nodes at each other's addresses | 0 of 6,400 lost; three disks got 60 MB each | `ReusedAddressTest`, `PeersTest` |
| a start without volumes | status exits with 11; 0 of 6,400 lost once they are back | `ReusedAddressTest.twoReplacedDisks…`, `LogSimulationTest` |
| one node's mistyped retention | the old key is refused, and the new one changes nothing | `RetentionCommandIT`, without the confirmation |
| a format that changed unnoticed | an old data folder is refused, with its format named | `SchemaExamplesTest`, with a field renumbered |
| a copy wrongly called whole | not run: it uses classes that have gone | `RepairTest.anEmptiedDisk…`, `RepairTest.anOlderFile…` |
| a block written twice | see below | `PowerLossTest`, `BlockWriterTest` |
| short lists, and an invented name | 43 lists of 30,000 were whole, 28 of them during splits; so was one of 2 million | `ListingIT`, `FrozenOwnerIT.aList…` |
| librdkafka after a deletion | kcat carries on, and exits with 0 | `UnknownProducerErrorsTest` |
| a slow pace taken for no progress | still copying after 70 s | `SlowCopyTest.aCopyThatOnlyWaits…` |
| healthy with a full disk, or a store member gone | status names both, and the metric counts two copies | `StoreMemberIT`, `FullDisksIT.oneFullDisk…` |
| a second restart among three machines | 22 of 40 topics still wait, as the guarantees now say | nothing was changed but the documents |
| full disks and a restart | reads go on, and appends resume after expiry | `LogSimulationTest`, `RollPolicyTest` |
| one crash kills every full node | topics stop at 945,196; the failover takes 1.4 s, and the others live | `TopicLimitTest` |
| a close rewrites a whole ledger | the disk stays at 127 MB | `InterruptedCloseTest` |
| a chain too large for the store | not run: it uses classes that have gone | `LedgerLimitsTest` |
| a dead node in a living process | the process exits | `AllRolesIT.aProcessWhoseBookie…` |
| a client without file descriptors | no script | `LocalFailuresTest` |
| strangers' connections | the node and the admin API outlive 1,800 large frames and 400 idle sockets for each coordinator | `PendingConnectionsTest` |
| a revoked token | no script | `KeysTest` |
| a name's twin | the old twin no longer collides | `TopicNamesTest` |
| DNS rebinding; readable records | refused and logged; the folders have mode 700 | `AdminServerTest` |
| the five planted bugs that had survived | | `TwinNamesTest`, `ProducerPositionsTest`, `DeposedOwnerTest` (two), `ControllerTest` |

The script for the block still loses one record of 300. It destroys the last block that holds data on all three disks, because that
used to be the block being written. Now that is a finished block, whose loss on three disks nothing can survive. So the claim itself was
checked instead: of 1,082 writes to a real bookie's files, traced with `strace`, none touched a block that held synced data.

No test would notice if a topic's readers were again kept in an array, since that is only slow and no test asserts a speed.

### Changed tests

| change | verdict |
| --- | --- |
| `PowerLossTest`'s controls accepted any fault besides a lost entry | **Looser, now restored.** Wrong bytes would have passed. They accept only the two symptoms of an index that outlives its entries. |
| `SecurityIT` accepted "unauthorized" as a member's answer from a bookie | **Looser, now restored.** |
| `AuditIT` runs seed 1, and seed 2 moved to `AuditWithExpiryIT` | Stricter. `RecordRules` skips rules only in a run that fails anyway. |
| `aLogThatIsKeptForGood…` became `LedgerLimitsTest` | It asks for five years instead of a century. Accepted, since a full chain now ends its log, which `BookieLogsTest` tests. |
| `FrozenOwnerIT`, and `WireIT`'s list and first refusal | Stricter, or the documented new answer. |
| `SlowCopyTest` expects chunks of 160 KiB instead of 1 MiB, and no longer a growing pull | As strict. That is the largest chunk now, and a test of round trips replaces the other. |
| `PolicyTest.burstsAreLeftAlone` | It contradicted splitting within 2 s. The same bursts must now cause one split and no merge, and spikes of 0.6 s none. |
| `AppenderTest`'s window; `RelayChoiceTest`; `MachineHealthTest.aNewTerm…` | As strict, for behaviour that changed on purpose. |
| four cases of `BookieLogsTest` have their spare nodes from the start; `RepairTest.whatADiskLost…` stops its writer first | As strict. Each still waits for the roll, the fence or the repair that it is about. |
| the simulator's `Client`, `Producer` and `History` | Stricter. The one new exemption is the ring check for a relayed answer whose owner has since restarted. |
| the log simulator's `FakeDisk`, and its operator | As strict. Its disks now fill up. |
| the log simulator bounds progress, and not the total time, on small disks | Looser about time, and only there. Accepted: such a disk can store only so much in one retention period. |

### What was not checked

- Any of the times in the guarantees. The machine was far too busy for that.
- A power loss, jumping clocks (libfaketime was missing), and the layout in which one process has every role. The audit's store
  members and coordinators keep their addresses, and their disks never fill.
- That a retention which was made longer is honoured at once, and a size limit that is actually reached.
- That a split causes no rebalance, and that a fenced member can't commit. The audit's members are never paused.
- A commit of offsets that a long-paused gateway passes on late. It could put a group's offset back, which
  [the document](../docs/concepts/consumer-groups.md#what-is-promised) allows for a commit that was never answered.
- Lists are checked for the 4,000 topics that always exist, and not for those that were just created.

## Partitions, settings, tenants and BookKeeper

A further independent review, which had written none of the code, covered what changed after `1567cbe`. **It found no lost, repeated or
reordered append in 14 runs on both engines.** It found two faults, and both are mended. It also found one workload that had been made easier.

### What the audit checks now

Promise 39 had been added by the authors of that feature. The review read that check and found it sound, though it compares only offsets and
never reads a record. These promises had no check under faults on real processes, and seeds from 2000 up now have one.

| | promise | where | the audit's name for a breach |
| --- | --- | --- | --- |
| 40 | A confirmed change of settings stands at every partition, and edits of different settings at the same time both take effect | topic-settings | setting lost, limit ignored |
| 41 | A confirmed deletion of records stands, and takes no record after its offset | topic-settings | deletion undone, deleted too much, replaced |
| 42 | A topic's own retention takes no record early, whatever the clocks do, and takes each in the end | topic-settings | expired early, never expired |
| 43 | A limited token can't append outside its scope, or at all once every node has confirmed its revocation | security | scope ignored, revocation ignored, revocation undone |

`TopicEditor`, `TopicRetention` and `Revocations` make those checks. BookKeeper had been audited only with seeds below 800, and so without relays,
groups, partitions or followers. It now takes any seed, and leaves out only `EvictionFaults` and `VolumeFaults`. The build runs none of these seeds.

**The new checks can fail.** Four bugs were put into one copy of the code: a start that isn't stored, settings that stay at partition 0, a retention
that is halved, and a revocation that leaves connections open. One run of 30 s reported all four.

### What was found

**A paused node or gateway carried out old requests to change settings and to delete records.** Its client might have had the request confirmed
elsewhere since. A late `retention.ms=0`, or a late deletion up to the end, would then have destroyed records that were acknowledged afterwards.
This was found by reading, and a test showed that both kinds of process still served such requests after a pause. They now refuse them for 2 s, as they already refused late creations
(`LateCreationIT`). A request that the network delays can still act late, and [the document](../docs/reference/topic-settings.md#requests-that-arrive-late) says so.

**Kafka's admin client stayed at the wrong node after nodes had swapped addresses.** In seed 2101 one waited three minutes for a group's offsets, in a healthy
cluster. Unlike the producer and the consumer, it never says which node it means, so [the earlier mend](#swapped-addresses-made-a-java-producer-hang) didn't reach it.
A node now closes a connection on which it has only refused such requests for 5 s (`WrongNodeDetector`). The new test in `SwappedAddressesIT` timed out without that, and
takes 7 s with it. Older Java producers name no node either, and their appends aren't counted, so one of those may still need a restart after a swap.

### The runs on both engines

Each seed was new and was run once, on a 32-core machine with a load average between 30 and 180. Clocks jumped in all but seed 211.

| code | engine | seed | seconds of faults | acknowledged | read back at the end | changes seen done, aborted | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `f864558` | BookKeeper | 211 | 170 | 270,141 | 271,100 | 92, 19 | passed, before the new checks |
| `f864558` | built-in | 2101 | 170 | 306,003 | 308,065 | 105, 12 | **failed**: the admin client, and nothing else |
| with the first mend | BookKeeper | 2111 | 150 | 339,767 | 340,926 | 127, 19 | passed |
| with the first mend | built-in | 2113 | 150 | 325,196 | 326,646 | 102, 19 | passed |
| with the first mend | built-in | 2114 | 150 | 324,356 | 55,955: the rest had expired | 112, 18 | passed |
| with the first mend | BookKeeper | 2118 | 150 | 310,073 | 47,448: the rest had expired | 124, 18 | passed |
| with both mends | built-in | 2121 | 220 | 496,821 | 497,955 | 214, 26 | passed |
| with both mends | BookKeeper | 2127 | 240 | 556,106 | 557,401 | 244, 19 | passed |
| `c6b14f3` | built-in | 2133 | 240 | 538,431 | 539,354 | 253, 33 | passed |
| `c6b14f3` | built-in | 2135 | 240 | 555,685 | 556,973 | 206, 43 | passed |
| `7187dd7` | built-in | 2141 | 240 | 568,388 | 569,149 | 259, 16 | passed |
| `7187dd7` | BookKeeper | 2147 | 240 | 572,090 | 573,204 | 301, 15 | passed |
| `7187dd7` | built-in | 2142 | 150 | 350,759 | 37,796: the rest had expired | 142, 21 | passed |
| `7187dd7` | BookKeeper | 2144 | 150 | 333,553 | 55,049: the rest had expired | 134, 12 | passed |

The last four came after the last change to the code. Together they checked a topic's settings and starts 1,418 times, and revoked 152 tokens. Nodes began to follow a log 213 times.

### Tests that changed after `1db5045`

| change | verdict |
| --- | --- |
| `large-group.yaml` connects its members through a gateway, and warms up for 15 s instead of 10 | **Easier, and since put back.** It was changed after the direct run had [stalled for 50 s](consumer-groups.md#on-an-idle-machine), and that run hasn't been repeated at full size. No promise broke in it, and the build doesn't run this workload. |
| the two patterns in `OperatorIT` and `RollingUpgradeIT` | As strict. The first is now anchored, and the second skips one new column. |
| the simulator's `Churner`, `Scenario` and `HandoverRulesTest` delete by a topic's life instead of a mark | As strict. A spent deletion must still spare a later topic. |
| `Nemesis` and `Simulation` silence whole machines | Stricter. A seed draws other faults than before, but no limit changed. |
| `TableHistory` makes four overlapping attempts to reach a store that returns | As strict. It only sees commits sooner, and a fault that lands late still counts as never fired. |
| `readAll` doesn't count the time for which a topic waits its turn, and a node cuts a slow fetch short | A change to the system, and no test was weakened. A read still ends only at the topic's end, and fails if its node stops answering. It does mean that the lab's read-back may now take over 2 minutes. |
| `LargeClusterIT` looks for alerts' metrics in the code, and not in one coordinator's output; `ConsoleIT` has fewer partitions than nodes | Neither has faults. The first no longer shows by itself that each metric is exported. |

No existing file in `workloads/ci/` changed, apart from a comment. The review itself moved the retries of `PartitionedTopics` into `AdminSession`, and nobody else has checked that.

### What was left unchecked

- Quotas, and scopes for anything but appends, under faults. `TenantsIT` is their only test on real processes that the review ran.
- A restore that loses its connection. It was read, and only `RestorationTest` runs it. A restore on BookKeeper has no test.
- Whether a change of settings that timed out reaches all partitions or none. The audit drops such a topic, so only the simulator checks that.
- How often the client bypassed a relay for its backlog. The audit has relays and backlogs, but doesn't count that.
- On BookKeeper: damaged or rolled-back disks, full disks and swapped addresses.
- A power loss, and any of the times in the guarantees.

## The check after the fixes for correctness

An independent tester recorded clients' requests at edf5580f while four nodes were killed, paused, cut off and given bad disks, and checked the record against the promises.
Only a few fixes to the write rate and to forks came later. Each run was made once, and none broke a promise.

| run | size | faults |
| --- | --- | --- |
| raw requests and stock clients | 390,999 events, with 174,755 acknowledged records | 24 rounds, and two power cuts of all servers |
| Kafka's Java clients and librdkafka | 387,147 acknowledgements and 3,151 commits | 46 faults and changes of the ring |
| Cleave's client and librdkafka | 336,166 records | 60 faults and changes of the ring |
| damaged disks, with and without a size limit | 36,176 appends | 31 faults |

The checker noticed all of 29 deliberately spoilt copies of the record. The check left out the bounds on time, security, quotas, backup and restore, BookKeeper, a stock
ZooKeeper, Sarama and kafkajs. It didn't aim at the known issues, and it missed [librdkafka's repeated commit](bugs/rdkafka-repeats-older-commit.md), which was found afterwards.

Another independent tester extended that checker with held connections, repeated changes, deletions to the end and damaged files. It recorded three histories at 9aaa73ba and one at 2cff1e6b,
each with 450,000 to 560,000 events and 26 to 31 faults, and all kept the promises. One had first failed because the tester's proxy made one client look like several hosts, and passed once the proxy was mended.
Two more runs with only held connections both showed [a known issue](bugs/late-request-without-a-trace.md): an edit that was never answered or repeated undid a later one.
The checker noticed all of the 15 spoilt records that were tried. It left out requests by topic id, security and BookKeeper.

A third tester recorded two histories at 4496afb5, which has the last of those fixes. The first failed one check: one of 770 statuses went back, at a replaced lease holder. That is allowed if the status says that its table
may be old, but the record lacked that flag, so it wasn't proved. In 38 further cuts, all 22 statuses that went back had it. The second history, of 648,126 events, recorded the flag and excused such statuses, and passed.
Nobody else has checked that change to the checker.

## The check after shared chains and format level 2

An independent tester, who wrote none of the code, compared the documents and the changed tests with those of 5ad369d, read the riskiest changes, and then recorded clients under faults.

### Found by reading

| what was wrong | how it was shown | now |
| --- | --- | --- |
| A list of groups was empty, with no error. The client knew the nodes from a time when the lister was evicted, and the next node had missed both the eviction and the return. | `GroupSharesTest.aNextListerThatHasMissed…` | Fixed: the question names the lister's incarnation. |
| With over five nodes, the store away and one dead node not yet buried, healthy nodes gave no start. | On nine real nodes at 20ce51ab, 14 of 55 topics gave none for 10 s. At 5ad369d all did. | [Fixed](sharing-chains.md) in 233a9b62, where all 55 did. |
| The shorter guarantees had dropped three conditions of their times, and so promised more than the code does. | By comparing the pages. | They are back. |

Nothing was found in the deletion of ledgers, in the witnesses of a loss, or in `PassAll` and `SettleAll`.

### Runs

Each was made once, on a 32-core machine whose load was between 60 and 165, so the times mean little. No run broke a promise, and no server reported that records may be lost.

| code | run | what was checked | result |
| --- | --- | --- | --- |
| 233a9b62 | `lab/audit.sh 180 3101` | 382,404 records read back, 141 changes of the ring done and 15 aborted | passed |
| 233a9b62 | raw requests and stock clients, 7 nodes, gossip delayed by 2 s | 252,616 events and 129 ring versions, under kills, pauses, cuts, an old and an empty disk, and a full restart | passed |
| 233a9b62 | 8 nodes with a retention of 24 s | 12,811 appends and 23,480 records read, under 11 faults, of which six damaged files | passed |
| 233a9b62 | `full-restart.yaml` | 1,250,000 appends | passed; one healthy node was evicted before the clock started |
| 233a9b62 | `stalled-coordinator.yaml` | 2,500,000 appends, and two stale writes rejected | passed |
| 233a9b62 | `slow-gossip.yaml` | 1,255,500 appends | **Two limits were missed,** and nobody has found out why. The worst wait was 524 ms against 300, and three ring versions were in use at once instead of four. |
| 25c2b439 | `lab/audit.sh 120 3105` | 280,256 records read back, 103 changes done and 11 aborted | passed |
| 25c2b439 | raw requests and stock clients, 6 nodes | 295,944 events and 146 ring versions, under kills, pauses, cuts, two empty disks and a full restart | passed |

The checker of the raw requests noticed all 11 spoilt copies of the first record that there was time to try.

### Tests that changed after 5ad369d

| change | verdict |
| --- | --- |
| Those of a ZooKeeper of your own now show that it is refused, and can be left. | As strict, for a narrower product. |
| The lists of groups, ownerless topics, the frozen folders and the comparison with Kafka | As strict, or stricter. |
| Many marks of known bugs became assertions of what Cleave does, such as for two bad disks, two rolled-back store members and an owner that clients can't reach. | **Those bugs were declared limits, and not fixed.** Where disks lose records, a witness now reports it. |
| `ForkBesideOriginalTest` calls `Takeover` itself. | A little weaker, since it no longer shows that a running coordinator makes that check. A fork also no longer remembers a refusal across an election. |
| `DisksIT.fullDisks…` waits until the node has joined before it fills the disk. | As strict for a running node. It no longer meets, by chance, a first start on a full disk. |
| `KafkaFaultsIT` pauses its clients until the new Kafka has the topic; `GroupClients` reads a commit back with another consumer. | As strict. |

### What was left unchecked

- A node that gives no groups on the lister's mere promise. It does so only from 15 minutes after its start, which no run on real processes lasts.
- The audit has five nodes, which all follow every chain. Only the other runs can have borrowed one. None had the 33 writers from which `RecentLedgers` leaves any out, and none aimed at `Rotation`.
- Wrong clocks, since libfaketime wasn't installed. Also BookKeeper, format level 1, upgrades, backup and restore, power losses, and the times in the guarantees.

## The check of compaction, zones and the new paths for appends and reads

An independent tester, who wrote none of that code, read the changes and then recorded clients under faults. The machine's load was up to 200, so no promised time was checked.

### The audit of kept topics

`lab/kept-audit.sh` runs five nodes with a retention of 10 s, so kept records are rewritten all the time, while partitions are split, moved and merged. About 150 partitions are compacted, long-lived, trimmed,
quiet, or made kept just as their records would expire. Each has one writer that never gives up, so the audit knows every offset's record. Kafka's consumer, directly and through a gateway, and Cleave's client keep reading them from the start.

| promise | the audit's name for a breach |
| --- | --- |
| A record goes only if it is trimmed, replaced by a later one with its key, or an old tombstone. | kept record lost, tombstone gone early, compacted early |
| A reader that takes less than `delete.retention.ms` sees no value without its tombstone. | deleted key returned |
| Records keep their offsets, order, values, headers and timestamps. | replaced, out of order |
| A confirmed deletion of records stands, and an end covers what was acknowledged. | deletion undone, stale end |
| A busy changelog shrinks, and ordinary records still expire. | never compacted, or an unfinished run |

`KeptPartitionTest` breaks each rule of the first four rows. A run whose topics had been given no settings reported their records as lost. The audit's backups are under a second old and nothing is written after them, so it doesn't try a restore that is allowed to lose records.

### What was found

| what was wrong | how it was found | now |
| --- | --- | --- |
| A list of groups was empty after the lister's short eviction. | Five nodes that had been up for 15 minutes. | [Fixed](bugs/group-list-empty-after-short-eviction.md) by the tester. |
| A healthy node exited when a session with the store ended. | Pauses under readers. | [Fixed](bugs/session-end-stops-node.md) by the tester. |
| After the retention was lengthened, a round made from older wishes could delete a topic's young archive. | By reading. Six tries on real processes missed it, and the simulator then showed it. | Fixed in e0ea9f62. |
| `StockSimulationTest` excused every refusal after a client's first. | By reading. | Strict again in cc35cd45. |

### Runs

| code | run | result |
| --- | --- | --- |
| 4723c362 | 54 of the 79 scripted cases from b7274e2 | all clean |
| 4723c362 | unlisted families; appends of 98 MiB, also into a pause; a full port; librdkafka after moves and a topic made anew | clean |
| edda3a96 | held edits and deletions with TLS, also across a rolling and a full restart; IPv6, and names with a dead address | clean |
| 669a013f | nine power losses of all three machines, on disks with volatile caches | nothing lost |
| 669a013f | a replaced owner that reaches only bookies, which are intact, restarted, old or empty | it confirmed nothing |
| b95043b3 | `lab/kept-audit.sh 80 2 strike,faults` | passed: 96,306 records, 1,739 readings |
| 38a5295f | `lab/kept-audit.sh 110 4 lengthen,restore,full` | passed: 80,179 records, 2,648 readings |
| 9bfb9f01 | `lab/upgrade.sh 5ad369d 2` | passed: 719,453 records read back |
| 40bc5b13 | a carrier under 12 faults and changes of the ring, with 57 deletions of members | passed: 68,553 records |
| 40bc5b13 | a reclaim age that goes up and down, with a kill and a pause | nothing lost, and a deleted topic's bytes left every file |
| 40bc5b13 | slow readers and 3,041 hang-ups, with one rotten disk, pauses and a kill | 1,008,417 records were right |
| 40bc5b13 | `lab/kept-audit.sh 70 6 full,restore,strike`, which ended before the strike | passed: 56,701 records, 1,614 readings |
| 40bc5b13 | raw requests and all kinds of client on six nodes in three zones, with relays, gossip delayed by 6 s, six faults of a whole zone and a full restart | passed: 132,872 events, 76 ring versions |
| 3bbb208d | six more power losses, and the replaced owner again | nothing lost, and nothing confirmed |

Commit 40bc5b13 has the new path for reads. Only the two scripts in `lab/` can be run from this repository.

### What was left unchecked

- The other 25 scripted cases, the 17 from 5ad369d, the operators' mistakes, and `lab/audit.sh`. The upgrade wasn't repeated after 9bfb9f01.
- librdkafka's lists of groups after 15 minutes, since the installed binding lacked the call that the script used.
- On real processes: moving copies to a new disk, faults aimed at the rebalancer, a hung disk, wrong clocks, BookKeeper, a carrier's quotas and tenants, and compaction with more keys than fit into memory.
- Nobody else has checked the tester's two fixes.

## The check of transactions, feeds and what had never been played

An independent tester, who wrote none of that code, read it and then recorded clients under faults. The machine's load was up to 170, so no promised time was checked.
`lab/episodes.sh` replaces `lab/kept-audit.sh`, and plays the same named episodes under three sets of clients.

### Transactions

Twelve producers, half of Java's client and half of librdkafka, work directly and through a gateway. They write to kept, compacted, expiring and trimmed partitions, and half of their transactions also set a group's offset.
Eight commit three in four, abort most others, and are sometimes fenced by a successor. Four end theirs at about the time when they run out. All give a request up after 3 s, so pauses and cuts leave late copies.
Java's consumer, kcat and Cleave's client read from any offset, and the topics' feed is read at the end, after a full restart.

| promise | the audit's name for a breach |
| --- | --- |
| All of a confirmed commit is there, and all or none of an unanswered one. | lost write, torn transaction |
| A committed reader gets nothing else, and nothing early. | aborted read, read before its commit |
| It gets each record once, at its offset and in its writer's order. | skipped, duplicated, misplaced, reordered |
| A stable offset is that of the last committed transaction. | wrong offset |
| The stable end never falls, and reaches the end once writers stop. | stable end fell, or an unfinished run |
| No fenced producer commits, and no fault aborts a transaction that has time left. | fenced producer commits, transaction failed |

`TransactionRulesTest` breaks the rules of the first four rows. A build whose nodes still ignored the isolation level drew 5,651 aborted reads.

### Families

Two tenants write through carriers, one under a write rate and one beyond its quota of topics and with foreign keys. Cleave's client writes to the same members directly, and four members are trimmed or deleted after each record.
The feed is declared while they write. Each of its records counts as a read of its member, so the audit's usual rules apply, and three readers must agree on every offset.

### What was found

| what was wrong | how it was found | now |
| --- | --- | --- |
| An abort overtook the addition before it, which is fatal to librdkafka. | The first run, without any fault. | [Fixed](bugs/abort-overtakes-addition.md). |
| A feed would have copied aborted records. | By reading, before the two features met. | Fixed before that. |
| After an old backup was restored, kept topics stayed unreadable and nothing expired. | The episode `lossy-restore`. | [Fixed](bugs/old-backup-stops-expiry.md) by the tester. |

One suspicion was wrong. A call of librdkafka 2.0 took its whole timeout of 150 s. Its log showed an abort that waited for a batch in its own queue, with no request under way. The audit now repeats a call after 20 s.

Five runs failed or didn't finish through the audit's own mistakes. It didn't restart a node that had exited over its hung disk, met a header without a value, gave a new node a retired store, and was started in a used folder.
It also hadn't excused four ordinary topics for an old backup's losses, which their owners had logged. Nobody else has checked that last change.

### Runs

Those marked * also had changes that were not merged yet.

| code | run | result |
| --- | --- | --- |
| 5a4681d3 | `kept 1 11 keep,shed,shed-restore` | passed: 84,546 records, and 11 copies moved under 9 strikes |
| 5a4681d3 | `kept 1 13 keys,reclaim,strike,late-restore`, on heaps of 512 MiB | passed: 1,057,549 records, and a backup of 53 s at a reclaim age of 20 s |
| da9bfaf9 | `kept 1 15 grow,lengthen,hang,lengthen,hang,grow,shed,faults` | passed: 217,540 records |
| 2c39a37b* | `family 1 24 rewrite,faults,strike,gateway,faults,restart,damage,full,faults` | passed: 112,844 records, and 2,513 of short-lived members |
| 2c39a37b* | `lab/audit.sh 130 3202`, with jumping clocks | passed |
| 76eaf52d, a883d263 | `transactions` with seeds 32 and 33, also with damaged and full disks | only the overtaking abort |
| 154429b8 | `transactions 130 35 strike,faults,gateway,strike,faults` | passed: 34,625 writes |
| a1bc21d5 | six transactions open across a restore; topics deleted in mid-transaction | as documented |
| a1bc21d5* | `lab/audit.sh 110 3301`, with the new append path | passed: 287,649 records read back |
| a1bc21d5* | librdkafka's pipelined batches through a gateway, under 10 splits, 10 faults and 34 deletions | 245,670 records, each once and in order |
| a1bc21d5* | six power losses of all three machines, on disks with volatile caches | nothing lost |
| b4ec7dc7 | the 17 scripted cases from 5ad369d | 16 clean. Sarama still can't start among too many topics, since that case declares no unlisted family. |
| b4ec7dc7 | three of the eight operators' mistakes | safe |
| a1bc21d5* | `lab/upgrade.sh 5ad369d 4`, up to level 4 | passed: 947,274 records read back |
| a1bc21d5* | `transactions 1 36 faults,strike,move,gateway,hang,faults,grow` | passed: 26,160 writes |
| 6f1d9e55 | `family 1 27 rewrite,strike,hang,damage,gateway,faults` | passed: 61,950 records |
| 3a2efd5a* | six more power losses, each with one machine's disk emptied, for the third copy that is sent late | nothing lost |
| 3a2efd5a* | `lab/audit.sh 90 3305` | passed: 244,359 records read back |
| 3a2efd5a* | `kept 1 16 keep,rewrite,calm,lossy-restore` | passed, but no compacted topic happened to lose records. In the first run with the fix, the status named 11, which went on once they were trimmed. |
| 16672fde | `transactions 1 37 faults,gateway,restart,faults` | passed: 21,433 writes |
| 4e60c91e | `lab/audit.sh 35 3307`, and `transactions 1 40 faults,restart,faults` | both passed |

### What was left unchecked

- The 79 scripted cases from b7274e2, and five of the operators' mistakes. The shared machine had no room for them.
- BookKeeper, zones, an upgrade from b4ec7dc7, and the times in the guarantees.
- Transactions under wrong clocks or a power loss, with a tenant's token, or with offsets of a group that has members. No proxy held a request; late ones came only from pauses and cuts.
- A feed's notices and its refusal of appends when it lags, and a feed across a restore.
- A change of the retention that is aimed at a paused or cut owner. The audits only changed it at random.
