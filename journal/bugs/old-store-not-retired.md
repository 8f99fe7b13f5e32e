# A restore asked the wrong store, so it neither retired the old one nor refused an outdated backup

Status: fixed.

Found by an independent tester of the operator's tools. The new store had an address that the old one had once had. One try in a few then found the
old store empty, and went on.

**The cause.** One session for all the recorded addresses asks only one of them. The check that a moved store's original no longer answers had the
same fault.

**The fix.** Each address is asked by itself, and the old store counts as gone only if all have said so.

**The cost.** A restore waits five seconds if the old store is gone and one of its addresses is silent.

**The test.** `RestorationTest.theOldStoreIsFound…`.

**What was run.** The tester's script passes, with and without its control.
