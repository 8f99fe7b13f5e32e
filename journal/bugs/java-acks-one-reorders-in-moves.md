# Planned moves reorder the records of a Java producer with `acks=1`

Status: partly fixed. A former owner now [passes the batches on](../passing-appends-on.md), so only a failure sets it off. What follows was written before that.

**Found by** independent testing.

**How it showed.** One partition got about 900 records a second and was moved 12 times. In two runs, Java 4.4's records stepped back 8 and 5 times, and those of 3.9 did 19 and 16 times. None was lost or stored twice, and the order held through a gateway.

**Cause.** That setting leaves endless retries and five requests in flight, without sequence numbers. The stored runs fall, as they do if each refused batch is put at the front of the queue.

**Why it stays.** One fix was built, and undone because it was worse than the bug. These were weighed:

| option | verdict |
| --- | --- |
| Withhold the new leader, [as from librdkafka](plain-producers-reorder-in-moves.md). | The refused batches are reversed in the client, whenever it hears of the leader. |
| Close the connection instead of refusing. | The client puts them back in the same way. |
| The former owner passes them on, and the leader is withheld meanwhile. | Metadata doesn't show that its client lacks idempotence, so every Java client would wait for former owners. The client also goes on sending while that answer is on its way. |
| The former owner passes them on, and the new one holds the direct ones back. | The attempt below. |
| A home node. | Its first request for metadata doesn't show that it lacks idempotence, so every Java client would pay a hop. |

**The attempt** is kept as [a patch](../patches/pass-plain-batches-on.patch), with its tests.

1. The former owner passed the batches to the new one through its inner gateway, one at a time for each partition.
2. The new owner held a connection's first batch for the partition until the former owners said that they had none from that host and `client.id`.
3. A client that is never refused would use the former owner for five minutes. So the answers asked it to pause for 400 ms, and the connection was closed in the second pause.

A first wrong guess was that an evicted node need never pass anything on. One that gets SIGTERM is evicted as soon as it owns nothing, and stopped with passed batches unanswered, so 16 records were stored twice in four stops. That was mended.

With three producers of six partitions each, it worked. Each cell is one run on a crowded machine. The longest wait for a partition grew from at most 0.9 s to 1.7 s, and to 2.1 s with paused nodes.

| what was done | commit dd0c27e | the attempt |
| --- | --- | --- |
| splits, moves and merges | 27 steps back in 41 | none in 53, and none in 25 with security |
| the same, while producers or nodes were paused for 450 ms at a time | not run | none in 48, and none in 31 |
| stops by SIGTERM | 14 steps back in 4 | none in 7 |
| three kills and a freeze | 21 steps back, 12 records twice | 14 steps back, 11 records twice |

**Why it was undone.** Its author had tried only few partitions, on an open network. Independent testing then found two cases that were worse than without it, with no fault.

| case | result | cause |
| --- | --- | --- |
| 40 producers on 1,024 partitions, and two moves | It showed in four runs of four. With an id each, 100 of 200 other connections were closed, and records stepped back 1,417 times. With one `client.id`, nodes were also evicted and producers stalled for 32 to 47 s. One such run had 13,512 steps back and 4,749 records twice. | Each partition probed the new owner's port by itself, which made 28,335 connections in that run. By reading, each also asked the former owner every 10 ms, and each question went to all 40 connections. |
| The nodes' packets to the advertised Kafka addresses are dropped, as behind address translation | Each move stalled a producer for 2 to 3.7 s instead of 0.1 s. Records stepped back 54 and 42 times in six and five moves, and never in seven without the change. | The probe took a second to fail, and the batches that had piled up were then refused together. That happened at the new owner too, until the move was settled. |

The round had no time left to mend and test that. A next attempt must know before a move whether it can reach a node, and ask one question for each range instead of each partition. It would still not cover an owner's failure, when the client reverses its unanswered batches by itself.

**Tests.** `ConstantMovesIT` runs the client through moves. `PlainJavaProducerTest`, which is expected to fail, shows a deposed owner's refusals.

Known issue: Kafka's Java producer without idempotence, which `acks=1` switches off silently, can store records out of order when an owner fails or is evicted. Keep `acks=all`, or set `max.in.flight.requests.per.connection=1`.
