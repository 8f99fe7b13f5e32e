# On stock BookKeeper, one rolled-back bookie dropped acknowledged appends

Status: partly fixed.

The authors of the BookKeeper engine knew of it, and a test asserted the loss: ten acknowledged entries were closed as none.

**The cause.** BookKeeper's recovery ends a ledger at the first entry that two bookies lack. A rolled-back bookie and a lagging one can both lack an
entry that the third holds.

**The fix.** Before a recovery, `LastEntries` asks the bookies for their newest entries, and copies the unconfirmed ones to those that lack them. It
needs answers from all three bookies, or from two that haven't restarted since the ledger was created. `BookieRestarts` tells that from the order in
which ZooKeeper created the bookie's registration and the ledger's metadata.

**The cost.** A failover takes a few more round trips to the bookies and to their ZooKeeper, which we haven't timed. If one bookie of an open ledger
is silent and another has restarted, its log now waits, as with the built-in engine. So after a full restart all three are needed, where two used to
do.

**The tests.** `BookKeeperLogsTest.aRolledBackDiskCostsNoAcknowledgedEntries` is the old test turned round, and `theOnlyCopyOfTheLastEntries…` has all
three answer. Both run unmodified bookies in the test's process; we haven't played the fault with separate processes.
`exception_ifBookKeeperItselfCloses…` shows what is left. `BookKeeperIT` still passes.

Known issue: with `log.engine=bookkeeper`, restoring a bookie's disk from a snapshot can still lose the last acknowledged appends of a log. That
happens if BookKeeper's auto-recovery closes the open ledger before Cleave does, while one bookie lags and another is slow. By reading, it can also
happen if the restored bookie forgets a fence, and a replaced owner that is still running then writes to it and to a bookie that the fence never
reached. Both lie within BookKeeper. Never restore a bookie from a snapshot: start it empty instead.
