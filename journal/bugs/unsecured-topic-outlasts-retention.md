# A topic that couldn't be secured served records beyond its retention

Status: open.

**Found by** `ErasureSimulationTest#faults*`, in 2 of 100 seeds. The build runs 6.

**How it showed.** With a retention of 40 s, a record was still served up to 0.9 s after the test's bound, which allows three eighths more and the changes of owner.

**Cause.** A topic that has just become kept takes its records' ages from the logs, but only when the rewrite that secures it publishes. Until then its owner doesn't count them, and no round releases its logs.
One failed read fails that whole rewrite. In both seeds it failed again and again in bad weather, for 19 and 37 s. A round that leaves the unreadable log out can end that after 10 s, as it does in the test below. Nothing is lost, and the status names the topic.

**Tried.** Closer marks of age changed nothing.

**A fix** would store the ages as soon as `AgesInLogs` has found them, and trim by them before the topic is secured. A rewrite could also repeat a failed read instead of starting again.

**Test.** `RetentionChangeTest.aTopicThatCannotBeSecuredStillLosesItsOldRecords`.

Known issue: A topic that has just become kept serves records beyond the cluster's or its family's retention for as long as its first rewrite fails. Delete those records by hand.
