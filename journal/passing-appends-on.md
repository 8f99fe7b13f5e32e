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

What stays ambiguous is a client that turns away from a node just as the range returns there. The simulation leaves those topics out of its check of order.

## What was deleted

`LeaderChanges`, and the question to the new owner in `NewLeaders`. The rest of `NewLeaders` stays for former owners that are evicted, and so must refuse.

## Hints

franz-go 1.21.3 to 1.22.2 takes a hint's epoch, reads every epoch in Metadata as -1 since Cleave doesn't offer OffsetForLeaderEpoch, and so stays with the hinted node even when that has died. That was read in its source, and not run.
Offering the request would make Java's consumers validate their positions after every move. So hints go only to Java, and for appends to librdkafka by its own name.

## kafka-python 2.1 to 2.3

It names itself only on its first connection, so it was shown the owners there and a home afterwards, and a secure tier didn't list its other gateways. It now has its home on all connections, and is known to a tier by numbering its requests from 1.
Taking its home away by that sign was rejected: a Sarama whose first request has failed numbers on from 1 too, and must never be shown the owners.

## Measurements

They are still to be taken.
