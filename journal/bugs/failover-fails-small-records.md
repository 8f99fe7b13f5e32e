# In a failover the Java client failed valid appends to a topic with a small limit

Status: fixed.

**Found by** an independent tester of the Java client and the gateway.

**How it showed.** With `max.message.bytes` at 4,096 and the owner frozen, 300 appends of 200 bytes failed as `UNKNOWN` within seconds.

**Cause.** The client learns a topic's limit from a refusal. It then started a new numbering for the smaller batches, under which it can't repeat a batch whose earlier attempt went unanswered.

**Fix.** The refused batch is cut into parts that keep their sequence numbers. So the parts can be repeated, and an old copy of the whole that arrives after the limit was raised stores nothing twice.

**Cost.** None known. If a single record is too large, the numbering still starts again, and unanswered appends behind it still fail as `UNKNOWN`.

**Test.** `CutBatchTest.appendsThatFitTheirTopicsLimitAreStoredAfterAnAnswerWasLost`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
