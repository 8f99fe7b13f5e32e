# A topic that couldn't be secured served records beyond its retention

Status: fixed.

**Found by** `ErasureSimulationTest#faults*`, in 2 of 100 seeds. The build runs 6.

**How it showed.** With a retention of 40 s, a record was still served up to 0.9 s after the test's bound, which allows three eighths more and the changes of owner.

**Cause.** A topic that has just become kept takes its records' ages from the logs, but only when the rewrite that secures it publishes. Until then its owner doesn't count them, and no round releases its logs.
One failed read fails that whole rewrite. In both seeds it failed again and again in bad weather, for 19 and 37 s. A round that leaves the unreadable log out can end that after 10 s, as it does in the test below. Nothing is lost, and the status names the topic.

**Tried.** Closer marks of age changed nothing.

**Fix.** When securing fails, the topic keeps the ages that were found, or begins to count from nothing if none were, and its owner trims by them. Each later try adds what it finds (`RecordAges.learn`).
A step of `AgesInLogs` that fails is tried once more, so that one failed read doesn't cost the other steps.

**A wrong step.** The first version dropped the youngest marks when many tries had added too many. That left a gap of 15 s, and 3 of 500 seeds still failed. Marks are now thinned evenly.
It also gave an age of 0 to records that had come since the last count, to which the next count then added its whole step. That deleted records early in 3 of 150 new seeds of `ReclaimSimulationTest`, before it was merged. Such marks are now left out.

**Test.** `RetentionChangeTest.aTopicThatCannotBeSecuredStillLosesItsOldRecords`. With the new hand-over, `ErasureSimulationTest#faults*` failed in 3 of 200 seeds before, and in none of 600 after.

**Cost.** The topic is written once for each failed try that has found its ages.
