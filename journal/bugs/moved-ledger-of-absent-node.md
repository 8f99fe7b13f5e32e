# A restore gives up a moved ledger whose holders aren't running

Status: open.

Found by the developer who fixed [a related bug](restore-after-new-disks.md), by reading. A ledger was open at the backup, and wasn't its log's first.
Repair later moved it off all three of its nodes, whose disks were emptied. If no node that has it is live when the log is closed, the log ends before
it.

**The cause.** The restored table doesn't list nodes that were added since, and a ledger that nobody has looks just like one that was never written,
which is usual for a quiet log.

**The fix.** None for this case. Every live node is asked. Waiting would leave every quiet log unserved after a restore. A backup would have to record
how far each open ledger had come, which only the nodes know.

**The cost.** None.

**The test.** `OlderChainTest.aLaterLedgerIsGivenUpWhileItsOnlyHolderIsAway` is expected to fail.

**What was run.** Only that test.

Known issue: after a restore, records from shortly before the backup can be missing if all three nodes that held them have been drained and emptied
since, and the nodes that took them over aren't running yet. Take a new backup after draining nodes, and after a restore start every node before you
run `cleave node accept-loss`.
