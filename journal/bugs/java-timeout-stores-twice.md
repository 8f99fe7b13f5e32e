# Java's idempotent producer stores records twice when a batch fails just as its delivery timeout ends

Status: partly fixed.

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

**The second fix.** Nothing can keep an answer from being lost when the node that a producer talks to dies, or its gateway, or the link. The owner then sees a first batch of a new epoch, which names nothing of the old one.
Storing it may repeat records, and confirming it unstored may lose an application's equal ones. The third answer had been dismissed because the client only raises its epoch again. But it also gives that batch up, which is all that is needed.

So the owner refuses a new epoch's first batch for good if it has the count and digest of one of the producer's last five, and no timestamp beyond the topic's highest at that producer's last write (`LastBatches`). Two things keep healthy producers going:

- A batch is refused in one epoch only. If it comes again after that, the application has sent it anew, and a loop that insists on a record would otherwise never end.
- A producer that has sent equal batches is exempt. Each refusal raises its epoch for all its partitions, so they could refuse each other's first batches for ever.

The owner now goes by the producer's own timestamps [where it knows them](new-record-called-renumbered.md).

**What that costs.** The send fails with `UNKNOWN_SERVER_ERROR` although its records are stored, where it succeeded and stored them twice. That application has just had another send fail.
A stock producer takes 16 bytes more in each topic, and from level 6 on about 6 more when stored.

**Why the rest stays.** For a producer that sends equal batches, take two runs. In one a batch is stored, its answer is lost, and it is renumbered. In the other the answer arrives, the epoch is raised, and an equal batch was waiting.
The owner gets the same bytes, and only a refusal is right for both, which for such a producer needn't end. A renumbered batch also gets through if it is stamped over a minute ahead of the owner's clock, or ahead of it at all under `LogAppendTime`,
or if the producer loses the refusal too and renumbers once more.

**Tests.** `ImpatientProducersTest`, of which all but the last fail without the first fix. `ReusedSequenceTest` has the second, and marks the rest.
In `RecordsOracleIT` the real client stores its record twice on Kafka 4.4, as it did here, and now once here.

Known issue: An idempotent Java producer that sends batches with equal contents, or whose clock is fast, can store batches twice if an earlier one fails just as `delivery.timeout.ms` ends. Keep that timeout well above the longest failover.
