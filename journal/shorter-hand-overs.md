# Shorter hand-overs

## The problem

[Serving before rewriting](serve-before-rewriting.md) missed its targets. Large busy splits took either 40 ms or 2 to 12 s. Among 400 nodes a frozen machine's heirs were named 0.4 s after its eviction,
and the hot partition's follower served only 0.55 s after that.

## Why large splits were slow

One run of `big-split` at 3585f3f, on a crowded machine, showed three causes in its servers' logs.

| what the logs showed | cause | change |
| --- | --- | --- |
| Two of three destinations had their 62,000 topics only after 3.0 and 3.4 s. | The policy had split the partition while its history was written, so every node was busy and had one follower. The other destinations replayed the source's whole log, since the child was large and busy. That is four times the bytes of all the source's topics. | Whoever isn't a follower pulls. The log runs beside that only if the pull stalls, or brings under 50,000 topics a second. |
| The cutover came another 2.2 s later. | A replay counted as caught up only while its last read was no shorter than the one before. Three destinations had to say so at once. | It stays caught up while its reads take under 100 ms. |
| In the policy's split, two children were served 0.7 and 1.2 s after the cutover. | Reads of any length counted, if only they were level. | Longer reads count only after 2 s of them. |

The rule that sent large children to the log dated from topics as objects. Packed topics are copied as bytes, so a pull has become cheap and a replay hasn't.
The guess that followers' restarts every ten minutes mattered was wrong: only a cluttered replay is restarted, and no run lasts that long.

Once one child is sealed, its writers fetch the new ring, and then wait at the other destinations too. So a destination whose reads or passes are slow now asks for the seal as soon as it hears of the cutover.
A later pass asks for all its slices at once, which saves a round trip in each.

### Followers in a full cluster

A follower costs 3.4 µs for each append of a large log, which is a fifth to a quarter of all that an append costs four nodes of one core. So it now rests while its own node's appends queue.
A lower priority for its thread was rejected, because a thread that has no core holds up the JVM's safepoints. Dropping it was rejected, because its replay would have to be made again.
A replay with few topics also leaves them unpacked, as their owner does.

Skipping a checkpoint's topics would save a follower another 27%, but a replay can't tell those from topics that were written whole because they changed. That needs a new kind of record, and wasn't built.

## A failover's round trips

R is a round trip, and a write to the store takes three. These are counted from the code, for a follower as the heir and a log with *n* entries in flight. A hot log has ten or twenty.

| step | before | now | how |
| --- | ---: | ---: | --- |
| the eviction's commit | 3 | 3 | |
| marking the chain | 4 | 4 | |
| finding the ledger's end, and writing it back | *n* + 2 | 3 or 4 | The walk reads ahead, by 8 entries at first and up to 64 or 1 MB. |
| recording the end | 4 | 3 | The chain is fetched during the walk. |
| the heirs' commit | 3 | 3 | |
| the heir hears of it | 1.5 | 0.5 | It is sent the commit, and not a notice that it is behind. |
| the heir reads the chain and the last entries | 5 | 0 | It does so during the heirs' commit, and needs two. |
| **in all, with 15 entries** | **37.5** | **17.5** | |

A replay also reads the writer's own bookie last, since that is the one that is busy or frozen.

| tried or weighed | why not |
| --- | --- |
| Recovering the ledger while the chain is being marked, which saves 3 R. | It was built. The log's simulation requires that no writer is fenced before its chain is marked, and 2 of 300 seeds failed. That rule keeps a closer whose store isn't confirmed from touching any bookie, so the change went. |
| Closing while the eviction is being committed. | A coordinator that has lost its lease could then fence a healthy log. |
| Naming the heirs in the eviction's commit. | An heir would be evicted as stuck for a log that nobody can close, and a log without heirs would have no closer. |

## The second of a hot split

Its pause was 8 ms against 2 at dd0c27e, and its worst second 17 ms against 9. But a pause of 8 ms touches 180 appends, and a second's p99 is set by 500. The destination rewrote its 25,000 topics in the first 32 ms,
just while it was serving the backlog with code that wasn't compiled yet. dd0c27e did that writing before the cutover. So we let a rewrite begin gently, with 24 MB times the square of the seconds.

**That was a wrong guess.** In two alternated pairs the worst second was 18.0 and 19.1 ms with it, and 18.6 and 14.5 without. The split took 0.25 s longer, so it was taken out again. What sets that second isn't known.

The pause is longer by the read that follows the seal. Two ways to save that were worked out, and not built.

| design | why not |
| --- | --- |
| A follower pulls only the last changes, and lays them over its replay. | A change may be logged two entries after its stamp, so the replay's own stamp is no safe start. One that the source has vouched for is up to 100 ms old, which gives back half of the gain. |
| The seal's answer brings the log's last entries. | That is some 300 KB over the source's link, which may be the full one, to save one round trip. |

## Code that isn't loaded yet

On one machine the round trips are nothing, and yet a coordinator's first close took 55 to 96 ms where its second took 21. A log of loaded classes showed over 100 of them in that close, nearly all lambdas, and about 500 more in a new term's first moments.
[An earlier rehearsal](quick-failover.md#an-attempt-at-300-ms) had gained nothing, but it closed an empty ledger and wrote no chain. Each candidate now closes a make-believe log with entries (`CloseWarmup`), builds a term, and encodes and decodes its rehearsal's messages.

## Measured

These are single runs on an idle 32-core machine, of workloads that were cut short. Each kept every promise, and none evicted a healthy node. The middle column has pulling, steadier catching up and the fewer round trips.
The last adds resting followers, early seals, the rehearsals and the gentle rewrite, and also all other work of the same days, so no change's own share is known.

| ms | dd0c27e | middle | last | target |
| --- | ---: | ---: | ---: | ---: |
| `quick-failover`: the longest wait after the freeze | 524 | 485 | 387 | 300 |
| the same after the double kill | 334 | 369 | 311 | 300 |
| `large-nodes`: after the stall | | 451 | 557 | 700 |
| the same after the kill | | 389 | 410 | 300 |
| `hot-split`: the worst second | 9.3 | 16.8 | 18.0, 19.1 | 6 |
| its pause | 2.1 | 8.1 | 6.2, 10.9 | |
| `big-split`: the worst second | | 6,554 | 8,978 | 300 |
| the split | | 2,587 | 11,200 | 3,000 |
| `big-overload`: the worst second | | 18,612 | | 500 |

**Only the stall meets its target.** The 725 ms that `quick-failover` had once shown didn't come again. In the middle column, `big-split` and `big-overload` ran at the same time, on half of the machine each.

| the last column, in ms after the fault | evicted | heirs named | served | half of the clients have the ring | the oldest appends are all stored |
| --- | ---: | ---: | ---: | ---: | ---: |
| `quick-failover`: the freeze | 217 | 282 | 297 | 304 | 393 |
| the double kill, whose new lease holder came at 112 | 162 | 238 | 253 | 246 | 314 |
| `large-nodes`: the stall | 436 | 491 | 502 | 508 | 546 |
| the kill | 286 | 330 | 340 | 340 | 397 |

A first close still took 40 to 60 ms, and a second one 37, so the rehearsal's gain isn't shown.

Among 400 nodes, a frozen machine's hot owner was evicted after 0.50 s and its heir named after 0.92, as before. The heir then served within 0.1 s instead of 0.55, and the longest wait was 1.5 s instead of 4.0.
That build also has one owner to a machine, which had given 1.5 s by itself in a run with other settings.

**So the walk was not the main cause of the 0.4 s, as we had thought.** That close took 247 ms, of which the lease holder seems to have stood still for 100, since it suspected ten healthy nodes at once. The heirs' commit then took about 180 ms,
while some forty logs that had copies on the frozen machine were each writing a new ledger to the store. Two other closes in that run took 210 and 97 ms.

### Did pulling make `big-split` worse?

Its 8,978 ms was worse than anything at 3585f3f, so four builds were timed in turn, two at once on the halves of an idle machine. The run was cut to 17 s, which drops the end of a long backlog.
The worst second here is that of the whole run, also before the operator's split. Every run kept every promise.

| build | worst second, ms | the operator's split, s |
| --- | --- | --- |
| 3585f3f | 1,286; 1,581; 3,654; 3,752 | 2.2; 9.4; and two whose split hadn't begun by the end |
| as shipped | 471; 2,310; **4,653; 6,357** | 2.0; 3.3; 4.2; 4.4 |
| the same, with large busy children from the log again | 1,802; 2,277; 2,834 | 2.7; 6.3; 11.5 |
| the same, with [more patient pulls](patches/patient-pulls.patch), which also run beside a replay that lags | 1,573; 1,753; 2,343; **4,784; 6,488** | 2.2; 2.8; 2.9; 4.9; 6.7 |

Pulling seems to shorten the split. **The worst second depends more on how the run begins than on the build.** The policy splits the hot partition while its history is written, over two, three or four nodes.
The four bold runs are all those in which the burst found it on only two, and the policy then began to split both halves at once, half a second into the burst. The other eight runs of those three builds stayed under 2,900 ms.
3585f3f began so twice, waited three seconds before it split, and had 1,581 and 3,752 ms. The build that replays never began so, so its row proves nothing about that case.

So the present build may be worse there, by splitting two full nodes at once onto nodes whose code is cold. That wasn't isolated. The patient pulls showed no gain and don't ship; one of their runs also evicted a healthy node, after 422 ms of silence, and they fail `ContinuationTest.aLargeRangeIsNotPulled…`.

## What stands in the way

| target | what the runs show |
| --- | --- |
| 300 ms after a freeze | The timeout takes 200 to 250 ms, the close 50, and the backlog 45 to 90. We have no evidence that a shorter timeout would evict no more healthy nodes, so it stays. |
| 300 ms after a large node's kill | Its eviction came after 258 and 286 ms. The kernel closes a process's sockets only after it has freed its memory, and until then it can't be told from a frozen one. |
| 0.8 s among 400 nodes | The eviction takes 0.5 s, and the store is slowest just after it. Putting other logs' new ledgers off for a moment is the next thing to try. The heir was also a spare, whose code for appends had never run, and to which no client was connected. |
| `big-split` | Three hand-overs were under way at once on four nodes of one core, two of them to the same node. The pulls of the operator's split went on for 5 s. The node with two served its second child 6.4 s after the cutover, with a pause of 4.3 s. So **writers can still wait while a destination catches up,** probably because it is overloaded itself. |
| `big-overload` | Going by when the backlog ended, the four cores stored about 245,000 appends a second, and the burst brings 330,000. No hand-over can mend that. |

Two changes might help a full cluster, and neither was tried. The policy could choose destinations by their CPU and not only by their reported load, and relieve one full node at a time where two would share them. And a source could answer all but the sealing pass without waiting for its log.

Growth with ten times the topics wasn't timed. A failover from a follower took 15 to 36 ms from the heirs' commit to serving with 54,000 topics, and 9 to 20 ms with 500,000.

## Checks

`SimulationTest` passed 1,000 new seeds for each of its tests, twice, with faults aimed at every step of the hand-over. Twelve planted bugs of the hand-over and the close were run again, and each was found within 80 seeds.
`LedgerRecoveryTest` counts four round trips for twenty entries. It also showed that a read which had timed out behind others was repeated behind still more, which is mended.
