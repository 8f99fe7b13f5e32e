# The backup of a store that went back replaced the good file if the table's version was the same

Status: fixed.

Found by an independent tester of the fixes to the store. The store came back from a snapshot that lacked only ledgers, and the regular job ran before
any node had seen it. A restore then lost most of the records that the good backup had covered.

**The cause.** [The first fix](backup-of-retired-store.md) compared only the tables, and logs move to new ledgers without a commit.

**The fix.** Within one epoch, a backup is refused if the file has a ledger that the store has never heard of, unless the store has removed that log.

**The cost.** None.

**The test.** `BackupTest.olderChainsDoNotReplaceNewerOnes…`.

**What was run.** The tester's script passes, with and without its control.
