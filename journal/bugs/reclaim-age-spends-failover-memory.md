# Setting a reclaim age spent the reserve for failovers

Status: fixed.

**Found by** independent testing.

**How it showed.** Nodes at 80% of their memory for topics went to 143% after `--reclaim-after 1d`, and one kill left partitions unserved.

**Cause.** Every topic becomes kept and grows. Only the cluster's own change of the age checked for that memory.

**Fix.** `KeepingMemory` judges both. It also judges a longer retention that passes a reclaim age which was set earlier.

**Cost.** Such a change needs every partition's load, so it can get status 503 during a failover.

**Test.** `RetentionOrdersTest`.
