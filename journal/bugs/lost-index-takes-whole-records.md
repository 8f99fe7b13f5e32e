# A lost node of an index took records that had sound copies

Status: fixed.

Found by independent testing. A long-lived topic wrote off its offsets 0 to 309, although only 10 to 309 had lain on the lost disks.

**The cause.** All that a lost node or catalogue led to counted as lost.

**The fix.** The logs are searched for the batches and blocks that are left, for ordinary topics too. [The design](../what-a-loss-leaves.md) has the wrong guesses, and what is left.

**The cost.** The search reads whole logs. Reads below the lost node fail meanwhile, and a kept topic holds expiry back.

**The test.** `LossSimulationTest` and `LostRecordsTest`.

**What was run.** The tester's script passes.
