# After a crowd of producers, an idle one's record with an old timestamp ended Streams

Status: partly fixed.

**Found by** independent testing, on real processes.

**How it showed.** Streams wrote to a topic that 10,000 short-lived producers then used. After 11 minutes it copied an event that was 15 minutes old, got `UNKNOWN_SERVER_ERROR`, and stopped.

**Cause.** The topic had forgotten its producer, and [took any batch with such timestamps for a possible retry](forgotten-producer-stores-twice.md), even if the producer's trace showed it to be the next.

**Fix.** From format level 6 on, such a batch is stored under its own numbers. Merely dropping the refusal wouldn't do: Java would be told to raise its epoch, and its renumbered batch looks like a retry again.

**Tests.** `CrowdedTopicIT.aForgottenProducersNextRecords…` with Java's producer, and `ProducerMemoryTest.noStockProducersRetry…`. The second used to demand a refusal for a batch that had never been stored. That batch is now stored first, so it is a real retry. The tester's script with Streams passes.

**Cost.** Two comparisons for each append. A trace has a hash of 40 bits, so another producer's could be taken for it about once in 17 million lookups of a full table, and its count would have to match too.

**What is left.** An old producer is still refused old timestamps if it has no trace in its present epoch: it has never written to the topic, or has raised its epoch since. The second can't be told from a renumbered retry.
A topic keeps 65,536 traces, and from level 7 on a single crowd can be larger than that, so its earliest writers have none either (`PushedOutTest`).
The first could, if every forgotten producer were known to have a trace. But a topic doesn't store whether it forgot some before level 6, and that would take a new format. The last assertion of that test is expected to fail.
