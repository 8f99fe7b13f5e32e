# A restore didn't notice running nodes that had joined since the backup

Status: fixed.

Found by an independent tester of the operator's tools, by reading. A test showed it.

**The cause.** It probed only the addresses in the backup.

**The fix.** If the old store answers and has a newer table, that table's addresses are probed too. If the store is lost, nothing lists such a node;
it exits when it reaches the restored store.

**The cost.** None.

**The test.** `RestorationTest.aProcessThatTheBackupDoesNotList…`.

**What was run.** Only that test.
