# The backup of a retired store succeeded, and replaced the good one

Status: fixed.

Found by an independent tester of the operator's tools. After a move, a job that still named the old root went on saving the table from the day of the
move. A restore then lost all that came after.

**The cause.** The backup never looked at the store's record, or at the file that it replaced.

**The fix.** It refuses a store that is retired or barred, unless `--even-if-barred` is given, and one with an unfinished restore or fork. It won't
replace a file with a newer table or another cluster's, which covers a store that has gone back before any node has seen it. [A later fix](backup-of-older-chains.md) compares the chains too.

**The cost.** To use one file for another cluster, an operator has to move it away first.

**The test.** `BackupTest`.

**What was run.** The tester's script passes, with and without its control.
