# While one topic has no owner, a Java producer with its own client id may not get at its healthy topics

Status: partly fixed.

**Found by** an independent tester of [an earlier fix](new-producer-held-up.md).

**How it showed.** With the coordinator paused and a node killed, a new idempotent producer with `client.id=billing` had nothing acknowledged for a healthy topic in 45 s.

**Cause.** Java's consumer [must not be told](slow-failover-skips.md) that a topic has no owner, so a Java connection is closed unless it is known to be a producer's.
The producer showed itself only on a bootstrap connection, which it gives up.

**The first fix** made the producer ask for its id twice, so that it showed itself on the connection that it keeps. That didn't help a producer without idempotence, and has been removed.

**Fix.** [The topic's other partitions answer for it](../metadata-in-an-outage.md), so the answer suits producers and consumers alike.

**What is left** is a wait. If the node that would hold partition 1 is away too, a topic of one partition can't be told from one of two. And nothing shows that a topic of one partition exists,
which a client that wouldn't create it needs to know. Such a request gets no answer, unless its connection has carried a producer's request. The first case now also holds up new producers that used to be let through
by a guess, which were librdkafka's and those whose id begins with `producer-`.

Known issue: while a topic has had no owner for over 4 s, a client may get no metadata for its other topics either, in those two cases. Nothing is lost or skipped.

**Tests.** `OwnerlessMetadataIT.aNewProducerWithItsOwnIdWritesItsHealthyTopic`, and `SiblingsTest.nothingIsConcludedWhilePartitionOneIsAwayToo` for what is left.

**Why no smaller fix exists.** Take a topic of one partition whose owner has stopped, and the same cluster in which that topic was never created or was just deleted. Every other node has the same state in both, so any answer about it is wrong in one of them.
Leaving the topic out of the answer is taken as its deletion by the same consumers. So it takes a second stored copy, with a second write in each creation and deletion.

**The attempt.** We answered every such request after 4 s, with an error for the topic without an owner. A running librdkafka consumer then [lost its partition and skipped a record](rdkafka-consumer-stalls-after-outage.md), so this was taken back.
