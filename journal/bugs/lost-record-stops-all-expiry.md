# One lost record of a compacted topic stopped expiry in the whole cluster

Status: partly fixed.

**Found by** a review of the documents.

**How it showed.** No round ended until an operator had trimmed or deleted the topic.

**Cause.** Readers of a compacted topic mustn't pass a loss, and an archive had no way to say so. Its rewrite therefore failed.

**Fix.** From level 6 on the archive gets a gap, at which reads fail as before, and the rest moves on. The status still names the topic.

**Test.** `LostRecordsTest.aCompactedTopicLeavesTheCutWithAGap…`, and `LossSimulationTest`.

**Cost.** The topic isn't compacted until its operator decides.

## A record whose disks are only away

That still held every log, since a round is released as a whole. An owner whose rewrite keeps failing now names the logs in the way, and the lease holder begins a round without them.
Owners sweep for that cut as for any other, so a wrong name deletes nothing. Such a rewrite also copies only what lies in the cut, so a topic's tail can move on past a segment that can't be read.

**Test.** `UnreadableRecordTest`.

**Cost.** Each round first waits 10 s for those logs.

**What is left.** A log loses only its front, so all its later ledgers stay too, with the files that they share. If the record is in the tail, or the catalogue is away, so do the logs of the topic's later records.
If a node of the index is away that leads into several logs, nobody knows which those are, so no cut can be cleared. Deleting on a guess there could lose records that are only away.

Known issue: a kept record whose three disks are away holds expiry back in the logs that have its topic's records.
