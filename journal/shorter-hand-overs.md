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

The walk is the likely cause of the 0.4 s: 25 round trips of 16 ms. A replay also reads the writer's own bookie last, since that is the one that is busy or frozen.

| tried or weighed | why not |
| --- | --- |
| Recovering the ledger while the chain is being marked, which saves 3 R. | It was built. The log's simulation requires that no writer is fenced before its chain is marked, and 2 of 300 seeds failed. That rule keeps a closer whose store isn't confirmed from touching any bookie, so the change went. |
| Closing while the eviction is being committed. | A coordinator that has lost its lease could then fence a healthy log. |
| Naming the heirs in the eviction's commit. | An heir would be evicted as stuck for a log that nobody can close, and a log without heirs would have no closer. |

## Code that isn't loaded yet

On one machine the round trips are nothing, and yet a coordinator's first close took 55 to 96 ms where its second took 21. A log of loaded classes showed over 100 of them in that close, nearly all lambdas, and about 500 more in a new term's first moments.
[An earlier rehearsal](quick-failover.md#an-attempt-at-300-ms) had gained nothing, but it closed an empty ledger and wrote no chain. Each candidate now closes a make-believe log with entries (`CloseWarmup`), builds a term, and encodes and decodes its rehearsal's messages.
