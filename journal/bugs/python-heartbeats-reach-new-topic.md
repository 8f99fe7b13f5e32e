# kafka-python's held heartbeats let its late commit reach a new topic

Status: fixed.

**Found by** an independent tester of the last fixes.

**How it showed.** A proxy held the three requests of kafka-python 2.0.2, whose session lasted 45 s. The new, empty topic got the offset 20 in 2 of 2 runs. When all arrived at once, the commit was refused.

**Cause, as read.** kafka-python sends heartbeats by the clock, as Java's consumer does, and [the fix for Java](held-heartbeats-vouch-for-commit.md) leaves out only Java's.

**Fix.** No client's heartbeats count any more. Only a generation that began after the deletion shows that a commit is younger, and the group's owner knows that by itself.

**What it costs.** [kafkajs drops a commit](kafkajs-commit-dropped.md) more often.

**Test.** `LateGroupChangesTest.aCommitIsNotTakenForATopicThatWasDeletedSinceItsConnectionBegan`.
