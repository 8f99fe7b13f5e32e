# One lost record of a compacted topic stopped expiry in the whole cluster

Status: fixed.

**Found by** a review of the documents.

**How it showed.** No round ended until an operator had trimmed or deleted the topic.

**Cause.** Readers of a compacted topic mustn't pass a loss, and an archive had no way to say so. Its rewrite therefore failed.

**Fix.** From level 6 on the archive gets a gap, at which reads fail as before, and the rest moves on. The status still names the topic.

**Test.** `LostRecordsTest.aCompactedTopicLeavesTheCutWithAGap…`, and `LossSimulationTest`.

**Cost.** The topic isn't compacted until its operator decides.

A record whose disks are only away still holds expiry, until they return or are given up. Leaving just its log out of the cut was considered. But the topic's later records can't be archived past it, and they pin the live logs, whose entries share every file.
