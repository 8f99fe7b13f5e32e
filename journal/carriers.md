# Carriers

**The problem.** Kafka's producers spend CPU on every topic that they know. One record to each of 100,000 topics took them over five minutes, against 12 s for Cleave's client. So the main job worked only with Cleave's client.

**What was built** is in [the manual](../docs/internals/carriers.md). These options lost on paper, and none of them was built.

| option | why not |
| --- | --- |
| The gateway scatters each batch. | Members would see gaps in a producer's sequence, and a partial refusal makes clients renumber records that are stored. Each member would also keep state for each producer. |
| The carrier acknowledges before it delivers. | A quota could then strand an acknowledged record. |
| The carrier stores first, and a part creates its member. | One member that a quota, its size limit or a hash collision blocks would stop the whole partition, until an operator skipped records. It also needs a third write in a row, a durable cursor before each answer, or a repeat could bring a deleted member's records back. Asking first costs a round trip and no write, and settles both. |
| The owner remembers which members exist, and asks only about new ones. | A member that was deleted meanwhile would drop an append that began after the deletion. |
| The table declares the carrier, under a name such as `shipment._in`. | A node with an old table would take it for an ordinary topic, and acknowledge without delivering. A setting that is fixed at creation has no such moment. And a token for `shipment._` could write to all of `shipment.`, while a carrier that is named by its prefix needs no check of its own. |
| Rounds that read the carrier's log and wait for all members. | The slowest member would set every round's pace, and each record would be read back. The parts are kept in memory instead, and only a new owner reads. |

## Removing safeguards

Each was taken out in turn, and `CarrierSimulationTest` was run.

| without | found by |
| --- | --- |
| the comparison with the mark | seed 0 |
| the mark's replay | seed 0 |
| the wait for delivery before the answer | seed 0 |
| the heir's repeating | seed 0 |
| the wait for the carrier's own write before delivery | seed 47 |
| the ticket's comparison with deletions | no seed of 150, so a scripted case was added |
| the carrier's end as a new mark | the same |
| the proof that this end is durable | the same |

## Runs

The manual's commands ran once on `cleave up`'s four nodes, on a machine with a load average of over 100. With its default settings, kcat wrote one record to each of 100,000 new topics in 1.5 s, and then one to each of a million in 5.3 s.
A new group read all 1,100,000 from the carrier in 6.4 s, its join included, and none twice.

`stock-hot-split.yaml` ran four times at commit b4ec7dc7, before it had a feed. In three, the host withheld 1,100 to 1,700 core-seconds, and the worst second was 28 to 42 s, before the split too. The fourth, on a quieter machine, had 130 ms, a median of 21 ms and 11.9 cores.

## A bad key among good ones

A refusal now names the key, and marks its first record with Kafka's `record_errors`. The batch's other records still fail, with an error that tells them apart. Storing them is not possible: a batch has one outcome, and its sequence numbers leave no room for a hole.
Answering `MESSAGE_TOO_LARGE` would make Java's producer divide the batch until the bad record is alone. That wasn't built, since as far as we remember its older releases divide only down to `batch.size`, and would repeat the same batch until it timed out.

## Standing promises

A batch waited for three log writes in a row, since even a promise must prove that its owner isn't deposed. Independent testing timed a trial without safeguards, in which promises stood for ever. The options for making that safe:

| option | verdict |
| --- | --- |
| Promises that end after a time. | A clock would decide whether a record is lost. |
| No promise. A part that finds no mark has its member made again. | An heir can't tell whether that part was acknowledged before the deletion, unless every answer waits for a durable cursor. |
| The member is marked as deleted, durably, and then revokes. | A reader would see it gone, write to it, and lose that record. It also needs a stored state. |
| One revocation voids all of a partition's promises. | A family that deletes empty members all day would never have any. |
| Promises are kept by the member's hash. | A name with the same hash would pass for promised, and its part would be dropped. |
| **The member revokes first, in memory, and changes only afterwards.** | Chosen. |

Each safeguard was taken out in turn.

| without | found by `CarrierSimulationTest` | by `StandingPromisesTest` |
| --- | --- | --- |
| the revocation before a deletion | 11 of 15 seeds | yes |
| the count that voids an overtaken promise | 10 of 78 | yes |
| the pause in standing promises during a revocation | 10 of 25 | yes |
| the check that the carrier's partition hasn't been away | 10 of 149 | yes |
| the check that the member hasn't been away | no | yes |
| the revocation before an empty member goes | no | yes |

Errands and a carrier's own writes now also wait for the log's linger as appends do, instead of hurrying it, and small plain batches are divided on the node's thread.

## Where the time goes

`stock-hot-split` ran cut to 26 s, with a trace of each stage, on a machine of 32 virtual cores that ran nothing else. Two runs had [the changes to the sweeps](feeds.md#why-waits-rose-at-a-split) and to the courier's pauses, and two hadn't. All **missed** the targets.

| build | core-seconds withheld by the host | behind after the warm-up, s | worst second from the split on, ms | readers', ms | median, ms | server cores | splits | moves |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 36 | 10.9 | 84 | 107 | 31 | 15.2 | 7 | 49 |
| after | 197 | 11.1 | 3,310 | 3,326 | 44 | 14.0 | 5 | 11 |
| before | 132 | 3.1 | 118 | 139 | 24 | 14.6 | 5 | 13 |
| after | 157 | 13.6 | 5,374 | 5,407 | 39 | 13.7 | 7 | 14 |

The later build's runs were worse. They hadn't worked off the warm-up's backlog when the split came, so their worst second says nothing about the split. Their logs' writes took 3.0 and 3.9 ms against 1.9, which these changes don't touch.

8153392 then alternated with dd0c27e on such a machine, with the traffic cut to 28 s. Each run kept every promise. The targets are still **missed,** but the seconds of delay didn't come again.

| `stock-hot-split` | dd0c27e | 8153392 | target |
| --- | ---: | ---: | ---: |
| the writers' worst second, ms | 96, 457, 2,081 | 42, 74, 61 | 30 |
| the readers', ms | 114, 494, 2,097 | 62, 86, 77 | 100 |
| the median, ms | 24, 24, 50 | 15, 14, 24 | 10 |
| the servers' cores | 14.3, 14.2, 11.4 | 15.0, 15.1, 13.4 | |

The third run's stages, over six seconds before its last split, in ms:

| stage | median | p99 |
| --- | ---: | ---: |
| from the batch's arrival until it is stored, with any questions to members | 0.1 | 15 |
| the carrier's write | 2.9 | 8 |
| from then until all members have confirmed | 7.2 | 23 |
| of that, one message's round trip | 5.4 | 17 |
| of that, the member's write | 3.0 | 8 |
| in all, at the node | 11.5 | 35 |

**The median of 10 ms is out of this design's reach here.** The producer's linger and two writes in a row make 11 ms. Writing both at once would need the members to stage their parts, and an heir to ask the carrier about them.

**The machine is nearly full, of small messages.** The producers sent 21,000 requests a second with 27,000 batches, of under two records each. Those made 17,000 messages of errands, and 43,000 between peers in all. The nodes' threads took 3.9 cores,
the peers' 2.7, the ports' 2.3, the bookies' 1.8 and the compilers 1.1 to 2.4. With the load's own, 22 of the 32 were busy, and threads often waited for a core for longer than they ran. On a starved machine, where everything gathers into larger messages, the servers took 6 cores for the same records.

**The backlog is one producer's.** The busiest topic has 8% of the records, and Java's producer has at most five batches of 16 KB under way to its partition. So it falls behind whenever an answer takes over 50 ms, as in the warm-up, and it caught up by only 0.7 s a second.

The runs showed two more causes. Both were mended afterwards, and neither change has been timed.

- **The policy took carriers' owners for being behind.** The time in an owner's queue included a batch's wait for its members, which are elsewhere. That is the likely cause of the unasked splits, and a carrier's partition that moves has to ask all its members again. The queue now ends when the carrier takes the batch.
- **A full batch of 16 KB was divided on another thread,** which it shares with followers' replays, and that carrier's later batches queued behind it. It is now divided in place.

The courier's pause used to double with every errand that was put off, so the last of a move's many could wait for up to 50 ms. It is now a quarter of the time for which errands have kept being put off.

What is left in the p99 is partly new members. Each needs three writes in a row before its batch is stored, and holds up its carrier's partition meanwhile. Letting other producers' batches overtake it wasn't built, since `PromiseRecalls` counts on that order.
