# One unreadable block kept a node from starting

Status: fixed.

Found by independent testing. After a power cut, one block gave EIO. Its node exited at every start, and a cluster of three served nothing.

**The cause.** The scan that rebuilds the index passed over wrong bytes, but not over a failed read.

**The fix.** An unreadable block counts as damage, in that scan and in any read of an entry. A bookie that has restarted never says that it didn't have an entry of an earlier ledger, so nothing is taken for unsaved.

**The cost.** After damage, the scan searches a block at a time.

**The test.** `ScannerTest`.

**What was run.** The tester's script passes.
