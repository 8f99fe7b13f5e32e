# A failover ended the wait that keeps rewritten records' old copies

Status: fixed.

**Found by** independent testing.

**How it showed.** The only owner of kept topics was killed during a round's wait. The round was released at once, and a backup that was 13 s old lost 150 of 150 records.

**Cause.** The wait was skipped while live nodes reported no kept bytes, and an evicted node's report was dropped before its heirs had sent theirs.

**Fix.** Each report says whether its sweep met no kept records. The lease holder remembers for the whole round that one didn't say so, which includes every report of an older build.

**Test.** `RoundsTest.theWaitOutlastsTheOnlyOwnerOfKeptTopics`.
