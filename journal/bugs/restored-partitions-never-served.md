# After the restore of an old backup, no command made the cluster serve

Status: fixed.

Found by independent testing. All partitions stayed unserved, and the status said only that a new owner was taking over.

**The cause.** A reclaimed ledger could be given up only together with its disks, and only heirs knew what they were waiting for.

**The fix.** `cleave node accept-loss` for the ledger's nodes gives it up, if it comes after the restore. Heirs report why they wait, and the status shows that with the command.

**The cost.** An heir's heartbeat carries the reason.

**The test.** `ReclaimedLedgerTest.onlyAnAcceptance…`. The same rule in the BookKeeper engine wasn't run.

**What was run.** The tester's script passes.
