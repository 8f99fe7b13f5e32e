# Java's idempotent producer stores records twice when a batch fails just as its delivery timeout ends

Status: open.

**Found by** an independent tester of the clients, in a recorded history and then with a script. That script was lost, so a developer found the cause in the producer's source and showed it again.

**How it showed.** About a dozen producers with timeouts of 0.5 to 5 s wrote to 8 partitions through a gateway. Nodes were killed or paused six or eight times in a run, with the coordinator paused for 5 to 8 s.
In three runs of three, 653, 14 and 15 records were stored twice. All came from producers whose `delivery.timeout.ms` was `request.timeout.ms` plus `linger.ms`, which is the least that Java allows.
Two earlier runs, in which the producers didn't write to all partitions at once, stored none twice.

**Cause.** A batch that expires while it waits does no harm. But if an error or a lost connection finds it past its time, the producer takes it for refused. It raises its epoch, and renumbers that partition's later batches, also those that are stored
but unanswered. A gateway brought that about in three ways:

- It held a request for at least a second, and up to 100 ms beyond its deadline, which could outlast the producer's patience. The answers for healthy partitions were lost with the connection.
- A Metadata request can wait 4 s for a failover. The appends behind it were stored meanwhile, and their answers were lost when that request timed out.
- One attempt carried several batches of a partition, so a failed owner left them all in doubt. This way was found by reading.

**Fix.** `ImpatientProducers` describes it. It applies to Java's idempotent producer if its request timeout is under 30 s, since a request doesn't tell the delivery timeout. The gateway answers after three quarters of the timeout, holds
appends back behind an unanswered Metadata request, and has one batch of a partition under way at a time.
With it, four runs of the same kind stored none of 1.6 million records twice.

**Cost.** Such a producer wrote 4.2 to 4.9 MB/s to one partition with the default batches of 16 KB, on a crowded machine. With the default timeout it wrote 10 to 11 MB/s once warm, and nothing changes for it.

**Why the rest stays.** Nothing can keep an answer from being lost when the node that a producer talks to dies, or its gateway, or the link. The owner then sees a first batch of a new epoch, which names nothing of the old one,
[as it does from librdkafka](rdkafka-timeout-stores-twice.md). It could drop a batch with the contents and timestamps of a stored one. But it doesn't know whether that one was acknowledged, and so would lose the records of an application that sends equal
ones with timestamps of its own.

**Tests.** `ImpatientProducersTest`, of which all but the last fail without the fix. `ReusedSequenceTest.aStoredBatchThatIsRenumberedAfterTheOneBeforeItExpiredIsStoredAgain` has the rest.

**On Kafka.** A real Kafka 4.4 does the same with the real client when answers are lost, as `RecordsOracleIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#producers), and the tests assert it.

Known issue: Java's idempotent producer stores batches twice if an earlier one fails just as `delivery.timeout.ms` ends, since it renumbers them. Keep that timeout well above the longest failover.
