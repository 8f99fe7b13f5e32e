# A Java consumer's held heartbeats vouched for its late commit

Status: fixed.

**Found by** an independent tester of [the fix for kafkajs's joins](restored-cluster-refuses-kafkajs-joins.md), which had caused it.

**How it showed.** A proxy held a Java consumer's two heartbeats and its commit of 20. The group moved, the consumer had 100 confirmed, and the group came back. The proxy passed on the first heartbeat, and the rest 50 ms later. The offset went back to 20.

**Cause.** `RoundTrips` took a second heartbeat for proof that the first had been answered. Java's consumer doesn't wait for that answer.

**Fix.** After a move only a join and its sync count, since no client can send the sync without the join's answer. After a topic's deletion, a direct Java consumer's heartbeats don't count either.
A node isn't told who a gateway's client is, so there [the gap after a deletion remains](commit-reaches-new-topic.md). We know that from a unit test only.

**What it costs.** A member that hasn't rejoined has its first commit on an old connection refused after its group's return, as before that fix. So does a direct Java consumer after its topic's deletion. It repeats a synchronous commit by itself.
kafkajs doesn't. In the script of [its refused joins](restored-cluster-refuses-kafkajs-joins.md), six consumers read 117 and 5 of about 2,500 records twice in two runs with this fix, and 7 in one run in which their heartbeats still counted.
That is too few runs to tell whether the fix caused the 117. In the last two runs the script also counted 6 and 10 joins that were told `NOT_COORDINATOR`, which is enough for it to report a failure.

**Tests.** `HeldHeartbeatsTest`. With the fix, the offset stayed at 100 in one run of the tester's script.
