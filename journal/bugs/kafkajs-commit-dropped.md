# After a topic is created again, kafkajs's first commit for it is refused and not repeated

Status: partly fixed.

**Found by** an independent tester of [the fix for late commits](commit-reaches-new-topic.md), which caused it.

**How it showed.** A default kafkajs consumer was running while its topic was deleted and created again. It handled one new record and stopped cleanly, and its group had no offset. kafkajs only logged the refusal.

**Cause.** A node refuses a commit for a name that has been deleted since the connection began. Other clients repeat it, and kafkajs waits for its next batch.

**Fix.** A commit is served if it is known to have been sent after the deletion, whatever its connection's age (`RoundTrips`). A member sends a sync only once its join has been answered, and a heartbeat only once
its last one has. So a commit that follows such a pair is younger than the first of them. kafkajs rejoins when it finds its topic gone, and otherwise has sent two heartbeats after about 10 s.
It works the same through a gateway. A client that doesn't wait for those answers could get a late commit through, but only if the second of the pair is held up for longer than the first. [Java's consumer is such a client](held-heartbeats-vouch-for-commit.md).

**What we ran.** The tester's script is clean, directly and through a gateway. So is a variant that writes the record 0.2 s after the topic's creation, which failed while only heartbeats counted.

**Half of that was taken back.** [kafka-python doesn't wait either](python-heartbeats-reach-new-topic.md), and no server can tell which clients do. So now only a new generation counts.

**Why the rest is open.** A commit in the same generation has the same bytes as one that the network held up, which would make the group skip records in silence. This one is at least never confirmed.
Closing idle connections at the deletion wasn't built. A gateway doesn't hear of deletions, and kafkajs doesn't name itself, so other clients would lose their connections too.
A later attempt, by reading only, found no other sign of a commit's age that kafkajs gives. It did find that [a burst could pass for such a pair](burst-passes-for-round-trip.md), which is fixed.

Its fetches show nothing either, since they use another connection. In one run a commit of 1 for the old topic is held up, and the consumer fetches the new topic's first record and is still working on it when that commit arrives.
In the other it has finished, and commits 1. The servers get the same bytes, and storing the first would skip that record if the consumer then fails.

**The skip is fixed.** The commit can't be trusted, but the offset 0 is right for either life of the topic. So before kafkajs hears of the refusal, its home or gateway stores that for each partition without an offset.
It stays when the group has emptied, and it vouches for no later commit. On real processes the next member then read the one record again, and skipped none.

**Tests.** `LateGroupChangesTest.aNewGenerationShowsThatACommitIsYoungerThanTheReturnAndTheDeletion` shows the first fix. The last assertion of the test after it is expected to fail.
The next one and `StartingPointsTest.aCommitThatKafkajsWontRepeatLeavesTheTopicsStart` show the second fix.

Known issue: If a topic is deleted and created again so quickly that a running kafkajs consumer's group doesn't rebalance, its first commit for the new topic is refused, and kafkajs only logs that. Its next batch's commit succeeds. If it stops before then, the next member reads that batch again. librdkafka's consumer loses its connection in the same way, and can't rewind for the next 5 s. Wait a few seconds before you create a deleted topic again.
