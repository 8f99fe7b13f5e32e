# A tail that had had no record yet skipped a new topic's first records

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** A tail followed a topic of 5 records from its end. Its process was paused for a second, while the topic was deleted, created again and given 8 records. It then delivered the last three, and reported no failure.

**Cause.** A tail [learns its topic's life](reader-misses-new-topic.md) from the first answer that lists the topic, and a node never listed a quiet one. So the first life that it heard of was the new topic's.

**Fix.** A node lists a topic at its first look for a tail, if the tail's offset is above 0, and answers at once.

**Cost.** When a tail begins, and whenever its topics get a new owner or it reconnects, it gets an entry for each quiet topic, and one more answer for every 1,024 of them. The effect on its latency during a split wasn't measured.

**Test.** `GatewayPollTest.soIsOneThatStartsAtTheEndOfAQuietTopicButOnlyOnce`, which fails without the fix. A case of `LiveSessionTest` now expects that one entry. In the tester's script all three tails are told.
