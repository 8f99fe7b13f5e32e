# A very long name with many partitions stalled shared threads

Status: fixed.

**Found by** an independent tester of the bounds on requests. Its write-up was lost, so the bug was found again from its name, and shown on real processes.

**How it showed.** A tenant named 128,000 partitions of a topic of 32,000 characters, in one Produce, Fetch, ListOffsets, OffsetCommit or DeleteRecords. Another tenant's appends or queries then waited for 7 to 9 s at a node, and for up to 16 s at a gateway.

**Cause.** `TopicNames.isLegal` read the whole name before it looked at the length, and was called for each partition.

**Fix.** It checks the length first. A gateway also no longer collects the names of a fetch that it does not follow, which took 1 s if they differed only at their ends.

**Cost.** None.

**Tests.** `TopicNamesTest.anOverlongNameIsRefusedUnread`, which fails without the fix. On real processes the longest wait in 48 such requests is now 0.6 s, for an OffsetCommit, which takes as long with a short name.
