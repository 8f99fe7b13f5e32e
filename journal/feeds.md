# Feeds

**The problem.** A group can't commit on 50,000 topics, so nothing could read all of a family and remember its place. A carrier can be read, but it lacks whatever was written straight to a member.

**What was built** is in [the manual](../docs/internals/feeds.md). These options lost on paper, and none of them was built.

| option | why not |
| --- | --- |
| The feed's owner asks all owners for records, in rounds. | Each round costs a message to every node, even in an idle cluster. A round also waits for its slowest receipt, and for the cursor's write, before the next may begin. |
| The feed is virtual, or stores only links. | One offset can't name places in a changing set of logs, and every reader would pay for scattered reads. |
| The feed stores a mark for every member. | A partition would carry 60,000 marks for a million members, in one item that can't be split. It needs them only for members whose receipts are under way, and can read those back from its own records. |
| The feed follows the nodes' logs, with a cursor for each. | Reads would be sequential, but a member's order would depend on the lineage of every move, and records from before the declaration would need a second mechanism. |
| The feed takes the new parts of an offer and drops the rest. | Its owner would have to rebuild batches. Offers overlap only after a fault or a move, so refusing all of one costs little. |
| Trims and retention wait for the feed. | The records stay in the logs after a trim, so reading past it needs no waiting and no new state. |
| A gap stops the copying until an operator accepts it. | More records would expire meanwhile, and the reader would still not learn of it. A notice in the feed tells the one who needs to know. |
| The notice has a null value. | Sinks take that for a deletion of the key's row. |
| A declared feed can't be deleted. | An owner with an old table would allow it anyway. Naming the feed's life in the table makes its deletion plain to every sender, so nobody waits for it. |

## Removing safeguards

Each was taken out in turn, and the simulation's 100 seeds and its scripted cases were run.

| without | found by |
| --- | --- |
| the feed's memory of its members | seed 0 |
| the refusal of an offer that is older than that memory | seed 4 |
| the heir's reading before it takes an offer | seed 21 |
| the wait for the feed's write before the receipts | seed 1 |
| the wait for the receipts before the cursor | seed 1 |
| the second look at the members before an offer is repeated | seed 0 |
| the member's new stamp after a receipt | seed 0 |
| the new owner's sweep | seed 0 |
| the deletion's wait | seed 1 |
| the receipt's version of losses | a scripted case |
| the feeder's proof of ownership | nothing at first, because a checkpoint's write stopped the deposed owner. A scripted case without checkpoints finds it. |
| the new stamp when a receipt is replayed | no seed, since it takes a copy that is resumed after its source has died. `FeedExamplesTest` finds it. |

**A wrong turn.** The backlog at first counted the bytes behind an open transaction. A transaction of over 256 MiB would then have had its own appends refused until it timed out. That was seen while reading, and such bytes no longer count.

## Runs

The manual's commands ran once on `cleave up`'s four nodes, at a load average of 90 to 120. A million members had one record each. The declaration took 2.1 s with the command's own start. A new kcat group, started after it, had all of them
after 5.4 s, its join included, and none twice. A third of the nodes' CPU went to the collector. Filtering for committed records took 2.6% although there were no transactions, so plain batches now skip it.

`stock-hot-split.yaml` ran on an idle machine at commit 9802c976, cut to 30 s, once for each variant of the courier. Commit ee984d84 has the switches. Every run kept every promise and **missed** the limits of 30 and 100 ms.

| messages in flight to an owner | worst second for writers and for the feed's readers, ms | median, ms | server cores | the generator's own lateness at p99, ms |
| --- | --- | ---: | ---: | ---: |
| 4, as built | 578 and 594 | 26 | 13.8 | 143 |
| 1 | 469 and 494 | 30 | 14.0 | 173 |
| 2, and errands don't hurry the log | 248 and 266 | 24 | 14.0 | 136 |

The guess that fewer and fuller messages would save CPU was wrong. The feed adds 16 to 25 ms to the writers' worst second. The generator is late by far more than the limit, perhaps through its collector, so that must be mended
before the tail says anything about the servers. The median alone nearly uses up the limit.

**The generator's collector was a wrong guess.** Commit cd6abc4b gave it a concurrent one, and has been taken back. On an idle machine, with the servers of 9802c976, all three runs kept every promise.

| workload | core-seconds withheld by the host | worst second from the split on, for writers and readers, ms | median, ms | server cores |
| --- | ---: | --- | ---: | ---: |
| stock-hot-split, cut to 32 s | 198 | 12,255 and 12,321 | 59 | 15 |
| the same | 47 | 922 and 942 | 47 | not recorded |
| gateway-failover | 110 | 651 and 623 | 38 | 16.4 |

In the second run the slowest appends spent at most 3 ms in the generator, so the wait is the servers'. The first and the third left their warm-up 17 and 3.9 s behind, and caught up by 0.2 to 0.8 s a second.
The faults of the third cost 676 and 528 ms, and no rebalance, but that backlog made it **miss** its limit of 1 s.

So 50,000 records a second is close to what this design carries when nine tenths go to one owner. A record costs that owner four errands or lookups: the promise, the piece, the offer and the receipt.
A profile, taken on a busy machine, is flat: the compiler has 23% of the nodes' CPU, the node's thread 18%, the bookies' writes 10% and the peers' thread 9%. No small change is left.
Three larger ones were proposed: [promises that stand](carriers.md#standing-promises), one confirmation for an offer instead of a receipt for each member, and offers built from the pieces in hand instead of from the log.

## Whole confirmations

The feeder raises its members' fed offsets anyway when its offer is taken, and proves that durable before its next offer. So that offer names the last, and the feed drops the receipts that it has held back.
A message of its own for that was rejected: an owner that sends nothing for 250 ms has few members to be receipted. Receipts stay as they were for members that have moved, for lost answers, for heirs and for earlier builds, so no format level is needed.
With the check that all members are still served taken out, 11 of 38 seeds of `FeedSimulationTest` repeated records.

A node's offers now also begin together, in rounds. Each partition's feeder used to keep its own time, and so had a proof, a read and a message of its own.

## Why waits rose at a split

The sweep for unfed members began again whenever a range was new to it, and a split makes all its children new. So at a cutover the source went through both children's topics, and the destination through its own.
`Enrolment` had a second sweep that did the same. Each took 1,024 topics in a turn, unpacked them all, and rested for a millisecond at most, while clients get one millisecond of a turn. That was found by reading.

| change | what it saves in `stock-hot-split`, by counting |
| --- | --- |
| A range that lies within a swept one of the same tenure counts as swept. | up to 100,000 visits at the source |
| `Enrolment` sweeps only if the feeders' own sweep may pause. | 25,000 at the destination |
| A sweep takes 256 topics, and rests for twice as long as that took. | The destination's other 25,000 take a third of its thread. A quiet member that was unfed at the cutover waits longer. |
| A member stays unpacked from its delivery until its offer is taken. | One of two packings and unpackings. Packing took 13% of the hot owner's thread in a profile, and unpacking 4%. |

[The timed runs](carriers.md#where-the-time-goes) were too disturbed to show a gain.
