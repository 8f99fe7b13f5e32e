# kafka-python's held heartbeats let its late commit reach a new topic

Status: open.

Known issue: If two heartbeats and a commit of a directly connected kafka-python consumer are held up while its topic is deleted and created again, and then arrive apart, the commit
counts for the new topic. The group then skips that topic's first records. Stop a topic's consumers before you delete it and use the name again.

**Found by** an independent tester of the last fixes.

**How it showed.** A proxy held the three requests of kafka-python 2.0.2, whose session lasted 45 s. The new, empty topic got the offset 20 in 2 of 2 runs. When all arrived at once, the commit was refused.

**Cause, as read.** kafka-python sends heartbeats by the clock, as Java's consumer does, and [the fix for Java](held-heartbeats-vouch-for-commit.md) leaves out only Java's.

**Why it is open.** It was found in the last check of the round, when no time was left to test a fix. None was tried.

**Test.** `HeldHeartbeatsTest.norForKafkaPythonsWhichDoesNotWaitForAnswersEither` is expected to fail.
