# Passing stock clients' appends on after a move

**The problem.** A refusal is how Kafka moves a producer, and only an idempotent one bears it. With a ring change every second and no fault, independent testing of the commit before this work found that
every direct client with `acks=0` lost 20 to 62 records in 30 s. Java with `acks=1` and kafka-python with retries stored theirs out of order, and kafka-python's default failed 14 sends.
A default librdkafka producer kept its order only because two mechanisms withheld the new leader, which cost it 1.2 s in a typical move on 12 nodes and 1.8 s on 30.

[The internals' page](../docs/internals/moves.md) describes what was built. This file has the reasons.

## Options

| option | verdict |
| --- | --- |
| Withhold the leader more cleverly. | It does nothing for `acks=0`, for clients that don't retry, or for Java, which reverses its refused batches by itself. |
| A home node for every producer. | All would pay a hop for ever, and a home changes too. |
| Go on naming the former owner to such clients. | The node that answers Metadata can't tell a plain producer from a consumer with the same id, and the hot node would never be relieved. |
| Pass on through the inner gateway, as [an earlier attempt](bugs/java-acks-one-reorders-in-moves.md) did. | It needed the advertised addresses, probed them for each partition, and asked one question for each partition every 10 ms. |
| Pass on as a relay does. | A relay's messages need a ticket from the owner, carry no digests or times, and may be lost, which only sequence numbers mend. |
| **Pass on over the peers' links, and let the new owner wait for the former ones.** | Chosen. |

The earlier attempt's lessons were taken: no new connection is made, and one question covers all the partitions of a range that a connection has begun.

## How the client learns of the new leader

| way | verdict |
| --- | --- |
| Refuse a batch. | It is free only for Java's idempotent producer, which follows the hint at once. One partition a second is enough, since the refusal also makes it ask for metadata. librdkafka would back off for 100 ms. |
| Ask for a pause and close the connection. | A request can cross the hang-up, which fails a send of kafka-python. It is used only when the node stops, when there is no choice. |
| **Leave it to the client's own refresh.** | Chosen for all others. The former owner goes on parsing their requests for up to five minutes, but on its I/O threads, and it stores nothing. |

## The one clock

Nothing in the protocol shows that a client has no batch in flight. Its correlation ids are shared with other requests, and its connections have nothing in common but a host and an id.
So the former owner allows 75 ms. The withheld leader had allowed 200 ms. Neither covers a TCP retransmission, which takes over 200 ms, and 75 keeps the wait under the target of 100 ms.
The wait comes once for each partition, when the client turns, and not during the move.

## What the simulation found

`PassingSimulationTest` plays producers that never retry, with links of up to 60 ms and refreshes at any moment, under about four ring changes a second.

1. The first rule against two nodes waiting for each other went by which had owned the range later. It broke the order in 12 of 42 seeds, since a node can still hold batches from its earlier tenure.
   Each batch now belongs to the tenure in which it came, and nobody waits for a later tenure's.
2. By reading, a client can hear that a range has returned before its owner does, which then passes the batch to the source. Such a batch now rests for 75 ms, and a source that knows of the cutover takes none.
3. At first every batch that came during such a return counted as the new tenure's. One seed in 100 then broke the order after a lost message. Now only those of the last 75 ms do.

A client that turns away from a node just as the range returns there was at first left out of the check. [Timestamps now decide that](bugs/plain-producers-reorder-in-moves.md).

## What was deleted

`LeaderChanges`, and the question to the new owner in `NewLeaders`. The rest of `NewLeaders` stays for former owners that are evicted, and so must refuse.

## Hints

franz-go 1.21.3 to 1.22.2 takes a hint's epoch, reads every epoch in Metadata as -1 since Cleave doesn't offer OffsetForLeaderEpoch, and so stays with the hinted node even when that has died. That was read in its source, and not run.
Offering the request would make Java's consumers validate their positions after every move. So hints go only to Java, and for appends to librdkafka by its own name.

## kafka-python 2.1 to 2.3

It names itself only on its first connection, so it was shown the owners there and a home afterwards, and a secure tier didn't list its other gateways. It now has its home on all connections, and is known to a tier by numbering its requests from 1.
Taking its home away by that sign was rejected: a Sarama whose first request has failed numbers on from 1 too, and must never be shown the owners.

## Measurements

`stock-split` with `duration=20s`, on an idle machine of 32 cores, alternately before and after the change. Each figure is one run, in ms.

| figure | before | after | target |
| --- | --- | --- | --- |
| writers' worst second | 99, 110, 102 | 102, 64, 69 | 20 |
| the longest wait | 151, 142, 173 | 204, 185, 186 | 100 |
| the split's pause | 3, 5, 2 | 38, 27, 7 | |
| other partitions' p99, against that before the split | 4.8, 2.8, 1.9 times | 1.3, 1.2, 1.2 times | |
| readers' worst second | 88, 96, 89 | 79, 95, 89 | 40 |

The host took 33 s of CPU from the first run after the change, and at most 8 s from the others. **The target is missed, and the pause and the longest wait got worse.** The cause wasn't measured.
A guess is cold code: the split is the first time that a process runs a lane's lines or encodes these messages, and that happens on the peers' thread, which also carries the seal. The nodes' warm-up rehearses relays, but not this.
Passed batches also reach the destination at once, while it is still adopting.

Independent testing ran 18 producers and five groups of five libraries on four nodes, on a crowded machine. Each row is one run.

| run | result |
| --- | --- |
| 31 ring changes in 30 s | Nothing was lost, repeated, reordered, refused or rebalanced. The longest wait of a default librdkafka producer was 0.10 s, against 1.5 s before. |
| 182 in 60 s, with metadata refreshed every 1.5 s | The same, and no producer waited for over 0.21 s. |
| 103, with gossip delayed by 2 s | The same, with waits of up to 1.1 s. |
| 13 kills, pauses, stops and cuts in mid-move | No confirmed record was lost, and idempotent producers were exact. The others repeated and reordered records, and `acks=0` lost up to 13%. |

## The split's second

The new hand-over changed nothing by itself. The busiest threads of the worst moments showed two causes, and both were removed together. `stock-split` ran with `duration=20s` on an idle machine of 32 cores. Each row is one run, in ms.

| build | worst second | longest wait | the slowest tenth's wait at the cutover | the split's pause |
| --- | ---: | ---: | ---: | ---: |
| the new hand-over | 108 | 221 | 108 to 124 for 120 ms | 7 |
| with a rehearsal of lanes in the warm-up | 67 | 183 | 51 to 76 for 120 ms | 12 |
| and Java's nudges spread over 5 s | 53 | 61 | 20 to 27 for 200 ms | 8 |

The first cause was cold code, as guessed. The second was that all 16 producers were nudged at the cutover, and asked about their 2,400 topics together. Their appends' answers wait behind that one, and the owners look the topics up while they adopt them.
In the last run the worst second's waits were the load generator's: it was 34 to 48 ms late twice, while the nodes answered in 10 ms. **The target of 20 ms is still missed**, and the nodes' own 27 ms would miss it too. Compilers kept the peers' threads waiting for a core for a third of that time.

On the first form of the new hand-over, `PassingSimulationTest` failed 12 of 29 seeds, since a destination that had its seal never served. On the form that became the default, 200 seeds passed.

## Readers

A stock consumer has one fetch under way at each node. If that one waits for quiet topics at the destination, the consumer can't ask there for the topics that have moved, for up to 500 ms. That was found by reading.
An arrival now ends such waits, and the next ones last for half the time since then. A fixed short wait was rejected, since a thousand consumers would poll at that rate for all its length.

It first applied to every stock client, and the comparison with Kafka noticed an early answer. It now applies only to Java's consumer, which alone is given the new leader's name and turns at once. For that one, the difference from Kafka is deliberate.

`stock-split` showed no gain, since its readers' fetches are short anyway. librdkafka's consumer waited 570 ms in a typical move, even when the change applied to it.
By its source, it backs off for `fetch.error.backoff.ms` after any partition's error, which is 500 ms, so it would do the same on Kafka.

The former owner could name the new one as the *preferred replica* instead of refusing. By that source, librdkafka follows it at once, once a minute for each partition. That wasn't built, since the client then keeps its stale leader,
and returns there whenever the new owner says that its offset is too high. So the former owner must redirect each reader only once.

## Where the split's second goes now

`stock-split` ran with `duration=20s` and a trace of each stage, on a machine of 32 virtual cores that ran nothing else. Each row is one run, in ms. The second has the change for readers.

| worst second | longest wait | readers' worst second | median | p99 before the split |
| ---: | ---: | ---: | ---: | ---: |
| 28.9 | 37 | 44 | 6.4 | 10 to 15 |
| 31.0 | 42 | 59 | 6.6 | 11 to 14 |

**The target of 20 ms is missed.** The producer's linger is 5 ms of every wait. At the nodes, the slowest twentieth took 2 to 4 ms before the split. It took 25 ms in the first 50 ms after the cutover, 10 to 26 ms for up to 300 ms more, and then 5 to 7.
Most of that was the trip to the destination, which took 7 to 20 ms while its log's writes took 3 to 5. In those moments the optimising compilers of three or four nodes each had most of a core, and 17 to 20 cores were busy.

Several trips at once for each lane were considered and not built. A request waits for all its batches, and a busy partition has only one group under way, so little would be gained.

## librdkafka at 12 and 30 nodes

`workloads/extra/librdkafka-waits` ran once with five moves, on the same machine. The typical move's longest wait was 32 ms for a default producer. One that refreshes its metadata every 1.5 s, and so turns during the run, had 94 ms with
the earlier build and 116 with the later. Those figures include up to 10 ms that the script then took to notice an answer. The turn costs the 75 ms of the one clock.
The run with 30 nodes failed as it deleted its folder, before it had printed its figures. None of these runs was alternated with commit dd0c27e.

On commit 730f4694e it ran once at each size with seven moves, on a shared machine of 32 cores at loads of 60 to 125. Each cell is the longest wait of the typical move and of the worst, in ms. No record failed, or was missed, repeated or late.

| client | 12 nodes | 30 nodes | in an owner's freeze |
| --- | --- | --- | --- |
| a default producer | 22 and 204 | 45 and 78 | 1,694 and 1,851 |
| one that turns during the run | 93 and 228 | 111 and 122 | 1,697 and 1,850 |
| a consumer | 538 and 751 | 593 and 624 | 1,697 and 1,890 |

The default producer meets the target of 100 ms in the typical move at both sizes. It doesn't turn in so short a run. When it does, which is once in five minutes, it pays about what the second row shows.

## Moves every second in the build

`ConstantMovesIT` has all seven supported clients with their defaults, as producers and as groups, but only connected directly. [A patch](patches/constant-moves-through-gateway.patch) adds each of them behind a gateway.
It passed its one run. It isn't applied, since the machine had no room to repeat that.

## Other clients

kafka-python 2.1.1 and 2.3.0 wrote and read 4,500 records each through ten moves, with their default settings, and their groups didn't rebalance. Only the counts were checked, and not the order. kafka-go and franz-go still couldn't be installed.

## What comes next

1. Try TLS, a saturating producer, and many producers with one id.
2. Find what the compilers take up at a cutover, and rehearse that too.
