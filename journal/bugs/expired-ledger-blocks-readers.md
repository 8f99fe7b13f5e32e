# After a restore, ledgers that had expired kept ordinary topics from being read

Status: fixed.

Found by independent testing. Old ledgers expired between a backup and its restore. Consumers that began at a topic's start then got only `KAFKA_STORAGE_ERROR`.

**The cause.** A topic's start went by the restored chains, which still listed those ledgers.

**The fix.** For a log from before the restore, each process finds the first entry that is left by halving, and an ordinary topic starts after what lies before that. A fetch below it is out of range.

**The cost.** At least one read of each such log in each process. The status still counts those ledgers as short of copies until they expire again.

**The test.** `ReclaimedLedgerTest.readersStartAfter…`.

**What was run.** The tester's script passes on the built-in engine.
