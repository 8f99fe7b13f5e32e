# A topic was never created or deleted if a node's answers took over a second

Status: fixed.

**Found by** independent testing, as a lead from reading. A simulation then showed it.

**How it showed.** With every answer between owners delayed by 3 s, a topic of 32 partitions wasn't there after 25 s.

**Cause.** `PartitionDriver` gave each attempt one second, and dropped any later answer.

**Fix.** A late answer lengthens that change's timeout, fourfold at most each time and up to a minute. A lost message lengthens nothing, and an evicted node isn't waited for.

**Cost.** After a slow answer, a lost message of the same change is repeated later.

**Test.** `PartitionSimulationTest.aTopicIsCreatedAndDeletedThoughEveryAnswerTakesSeconds` failed without the fix.
