# The status was healthy while a node could delete nothing

Status: fixed.

An independent tester gave the lead. On separate processes, two of a node's files were made undeletable. Its log said "nothing expires for now", and the status stayed healthy for the 110 s that were watched.

**The cause.** A pass of retention that failed was only logged, once.

**The fix.** A node whose passes have all failed for 30 s tells the lease holder, and the status names it. A failed pass is repeated within 5 s, so that the report ends soon after its cause.

**The cost.** The message `Symptoms` has a new field.

**The test.** `RetentionWorkerTest` and `ClusterHealthTest.aNodeWhoseRecords…`, which need the new field and were run only with it.

**What was run.** The same case. The status named the node, and was healthy again a second after the files could be deleted.
