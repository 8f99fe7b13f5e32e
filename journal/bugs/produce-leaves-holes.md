# `cleave topic produce` left holes and named a wrong count

Status: fixed.

Found by independent testing. With a write rate, a file of 40 MB failed after 20 s, and the topic had 84 holes.

**The cause.** Records timed out in the producer's buffer, and closing the producer sent those behind the failure.

**The fix.** At most 64 KB are unanswered, in one request for each node. The first failure aborts the producer, and the command says how many of the first records are saved and how many are in doubt.

**The cost.** The command sends at most 16 KB to a partition in each round trip.

**The test.** `OrderedSenderTest`.

**What was run.** The tester's script passes.
