# A fork's nodes that started late skipped the check for a newer store

Status: fixed.

Found by an independent tester of the operator's tools. The snapshots were taken [in the wrong order](fork-store-last.md), with a move in between. Two empty nodes started first, and the three with data
only once they had been evicted. Nothing was barred, the status was healthy, and 10 of 48 topics came back empty.

**The cause.** A node that was down in the original needn't have seen its newest table. The check looked for that in the fork's present table, where the fork's own eviction looked the same.

**The fix.** The fork's record keeps the nodes that were live in the original's table, and the check goes by those. A second tester's run showed that the check of ledgers had the same flaw: with only
appends between the snapshots, the fork wasn't barred and never served. That check now takes the logs that the fork has begun to close for ones that are still written.

**The cost.** The store's record has a new field. A late node bars a fork that has already begun to run.

**The test.** `NewEpochTest.aDiskThatIsOlder…` fails without the fix. `ShortLedgersTest.aLogThatOnly…` shows the check with and without that step.

**What was run.** The tester's two scripts, in which the fork is now barred, the case of the right order with late nodes, and `RollbackIT`.
