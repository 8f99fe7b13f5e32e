# A commit for a deleted topic made its group skip a new topic's records

Status: open.

**Who found it.** An independent reader of the documents, which admitted it.

**The cause.** An offset is bound to the life that the topic has when the commit arrives.

**The fix.** A commit is refused if one of its topics has been deleted since its connection began. It is answered `COORDINATOR_NOT_AVAILABLE`, and the connection is closed.
A gateway used to pass that answer on and keep its client's connection, so a client that didn't reconnect by itself would have been refused for good. It now closes it, also for a deletion of offsets or groups.

**What it costs.** After a deletion, each older connection's first commit for that name is refused, unless the member's generation began after the deletion. [Heartbeats don't count](python-heartbeats-reach-new-topic.md). Clients [other than kafkajs](kafkajs-commit-dropped.md) repeat a synchronous commit, and an asynchronous one reports a retriable error.

**Why the rest is open.** No version of OffsetCommit that Cleave serves names a topic's id. A consumer that still wants its commit sends it again over a new connection, as the same bytes as one that has read the new topic up to there.
Take two runs. In one the consumer has missed the deletion. In the other it knows of it, seeks to that offset of the new topic, as a tool that restores offsets does, and commits. Neither fetches anything, so no server sees a difference,
and it must store both commits or refuse both. We looked for ways to narrow that, and built none:

- Version 10 of the request can name a topic's id. But Kafka 4.4's consumer commits by name when it uses the group protocol that Cleave serves, as we saw in its code.
- Batches could carry their topic's life as their leader epoch, which Java's consumer copies into its commits. A consumer that keeps running [skips the same records anyway](reader-misses-new-topic.md), and would then commit with the new life.
  Nor has the field room for it: Java drops a negative epoch from its commits, as we saw in its code, and the others are the ring's, which a new life doesn't raise.
- Java's fetches name the topic's id, so a connection that goes on at its old offset under the new id could be noticed. But the only answer that moves it is `OFFSET_OUT_OF_RANGE`, after which a default consumer starts at the end.
  That skips more, and the request doesn't say what `auto.offset.reset` is.
- A commit could be refused if it repeats the offset that the group had in the deleted topic. That would also refuse, for good, a consumer that has read as many records of the new one.
- Forcing a rebalance would have the consumer start where `auto.offset.reset` says, which by default skips more.

**The tests.** `LateChangeIT.aLateCommitSkipsNoRecordsOfANewTopic` shows the fix, and `LateGroupChangesTest.aConnectionFromAfterTheDeletionMayCommitAnyOffset` shows what is left.

**On Kafka.** Java's consumer commits its old position on a real Kafka 4.4 too, as `RecordsOracleIT` [shows](../playing-against-kafka.md). So the rest is [documented as the clients' behaviour](../../docs/reference/client-faults.md#a-topic-that-is-made-anew).

It is still a broken promise, although no split or move sets it off.

Known issue: A consumer that is paused or cut off while its topic is deleted, created again and written past its position skips the new topic's first records, and commits that. Its requests are those of one that has sought there. Stop a topic's consumers before you use its name again.
