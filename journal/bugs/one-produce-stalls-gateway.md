# One Produce request stopped every append at a gateway

Status: fixed.

**Found by** an independent tester of security.

**How it showed.** A request with 500,000 empty batches for one partition held up the other tenants' appends for 35 s.

**Cause.** `PartitionQueue` removed each answered batch from the front of an array, which is quadratic, on the thread that all tokens share.

**Fix.** It removes all of an attempt's answered batches in one step. The other tenant's longest wait in the script is now 0.18 s.

**Cost.** None.

**Test.** `PartitionQueueTest.answeringALongQueueIsNotQuadratic`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
