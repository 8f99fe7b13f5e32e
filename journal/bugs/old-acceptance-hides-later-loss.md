# One acceptance silenced a writer's report of any later loss

Status: fixed.

Found by independent testing. 100 acknowledged records were lost with disks that went back, long after an unrelated acceptance, and the status was healthy.

**The cause.** An acceptance excused every log that had begun before it.

**The fix.** The writer notes the table's version with what it has acknowledged. Only disks that were replaced after that excuse it.

**The cost.** A fifth number in the note, which earlier builds pass over.

**The test.** `AcknowledgedTest.anAcceptanceExcusesNothing…`.

**What was run.** The tester's script passes.
