# A topic that was being created was shown with one partition

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** The owner of partition 0 froze for over 3.5 s while a topic of 8 partitions was being created. A producer was told of one partition, and put 34 of 40 keys in the wrong one.

**Cause.** For a request that would create a missing topic, `Siblings` took the lack of a partition 1 as proof that the topic has one partition or none.

**Fix.** Every creation already asks the node that would own partition 1 for room, before partition 0 records anything. That node now remembers the question (`SecondPartitions`), and no longer vouches for the lack.
It also works the other way round. After it has vouched, a creation waits for 3 s, in which the producer asks again for its missing leader and so creates the topic, as it would have done without the fault.

**Options that lost.** Without the guess, every topic of one partition goes unanswered in such an outage, which [holds up its clients' healthy topics](../metadata-in-an-outage.md).
A stored reservation needs a new format, so it wouldn't protect a cluster whose level hasn't been raised, and it would let a request that only validates write to the log.

**What it rests on.** The notes are in memory, so a new owner of partition 1 vouches for nothing in its first 30 s. By then partition 0 has an owner again, unless the coordinator could move the one range and not the other.
A producer that stops asking for over 3 s, just as the owner returns and a creation begins, keeps the count of one, as any client keeps the count from before a growth.

**Cost.** In an outage of its owner, a topic of one partition gets no metadata in those 30 s, or if a growth of it has been validated or given up.

**Tests.** `SiblingsTest` has a case for each order, and for a new owner.
