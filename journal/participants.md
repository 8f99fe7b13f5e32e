# Transactions at topics and groups

[The coordinator](transactions.md) decides a transaction. Its participants must hide it until then, and hide it for good if it is aborted. Kafka keeps a file of aborts beside each segment for that.
Cleave has no file for a topic, and a split must go on moving only a few hundred bytes of each. Compaction had also landed since transactions were designed, and Streams' changelogs need both.

## Where aborts are kept

| option | outcome |
| --- | --- |
| A list in the topic's metadata | Not built. It would grow with every abort in the retention, and is copied at each checkpoint and split. |
| No index: a fetch reads on until it has met each producer's marker | Not built. A fetch inside a long transaction would read all the records up to its end. |
| A second index of the same kind as the topic's own | Built. The metadata grows with the logarithm of the aborts, and a topic without any pays nothing. |

Each abort's record has the stable offset after it, so a search stops at the first that lies beyond the fetch. A reader that is past the last abort reads nothing. What is left is Kafka's own weakness:
inside one long transaction, each fetch reads the records of all the aborts up to its end. With 10,000 aborts inside one transaction, on a busy machine, Java's consumer read the 20,000 records in 106 ms,
against 84 ms under `read_uncommitted`. Fetches of 64 KiB took 833 ms, against 463 ms without the long transaction. So nothing more was built.

The design had the index lead to the markers themselves. A separate record after the marker let markers be ordinary batches to all the reading code. The second index's nodes needed no kind of
their own either: a node is written as soon as it is full, so a replay knows whose it is.

## Archives

| option | outcome |
| --- | --- |
| Copy aborted batches and markers, and rewrite the index of aborts with them | Not built. It is a second structure to move before each cut, and a mistake in it would show aborted records. |
| Copy open transactions too, and decide them in a later pass | Not built. It needs the same. |
| Stop at the stable offset, and copy only committed batches | Built. An archive needs no aborts, and compaction needed no rule of its own, since `BatchSource` shows it nothing else. |

That has two prices. An open transaction in a round's cut holds the round, for an hour at most. And a `read_uncommitted` reader loses a kept topic's aborted records, even without compaction.

Three things were found by thinking the choice through, and now have tests or a comment:

- Dropping every marker leaves a reader short of the stable offset with nothing to take it further, and Streams waits for that offset when it restores. So the last batch stays, or an empty one in its place.
- A node reads a backlog's next response ahead of its fetch. Looking its aborts up in the later fetch's view is wrong, since a rewrite in between makes that view forget them. They are looked up with the read.
- A gateway of an earlier build drops its client's isolation level, and would have shown aborted records to a committed reader. Nodes refuse it transactional batches.

## Grants

A participant runs all its usual checks before it asks the coordinator, so a duplicate or a batch out of sequence costs no message. It holds writes for 250 ms, but keeps the question for 5 s.
If both ended together, a coordinator that took 300 ms would never let anything through.

Under the old protocol an `End` drops the question with its writes. The epoch doesn't change there, so the courier's repeat could otherwise be granted the next transaction for a batch of the last.

## Smaller choices

- Transactions share one field of `Topic` with the counters of compaction, so a plain topic is no larger.
- A marker doesn't count for a topic's timestamps, though in Kafka it does. A search by time would otherwise find markers in a topic whose records have old timestamps.
- Cleave's own client and commands read only committed records, and have no setting for the others.
- A group keeps each offset's pending values in order. The value that was given last wins, whichever transaction ends first, as it does in Kafka's log of offsets.

## Runs

`interop/accept streams-bank,flink-bank,confluent-bank 10` makes ten splits, four kills, three freezes of 5 s and a full restart, and kills each bank twice. About 100 transfers a second flow into each meanwhile.

| run | result |
| --- | --- |
| directly, with librdkafka 2.0 | It passed at the first attempt. |
| through a gateway, with librdkafka 2.14, and with Connect's exactly-once sources | Every balance was right. The check of Connect never passed, because it compared lines with their JSON envelopes. |
| the same again | The confluent-kafka bank never started, because of [a bug outside transactions](bugs/join-lost-with-bootstrap-connection.md). |
| the same, with that fixed | It passed. |

Eight safeguards of topics and groups were removed in turn, and the unit tests noticed seven. The eighth was the stable offset's bound on a pass of compaction. Without it no record is lost at once, but an
open transaction's records count as compacted, so a value could outlive its tombstone. The test now checks that bound. `ParticipantRulesTest` notices the removal of each of five more, in grants, ends and inquiries.

The full build found a mistake that these runs couldn't, since their readers all read committed records. A gateway added its new tag for other readers out of order, and they hung after a move.

## What plain appends pay

`workloads/extra/measure workloads/hot-split.yaml --set warmup=6s duration=14s at=5s` ran alternately on 32 idle cores, before and after the participants were added.

| commit | servers' cores | median wait, ms | worst second's p99, ms |
| --- | --- | --- | --- |
| 81216996 | 8.68, 8.68, 8.72 | 3.10, 3.18, 3.10 | 10.9, 15.3, 11.2 |
| 94119b8a | 8.69, 8.50, 12.3 | 3.23, 3.18, 27.9 | 55.3, 11.8, 109 |

The host withheld 512 s of CPU in the last run, so that says nothing. The other two show no cost in CPU. The worst second of 55 ms is unexplained.
