# On BookKeeper, records couldn't be read while the metadata store was away

Status: a limit of the fault model.

Found by an independent tester of security and the second engine. A partition was moved, and the store, which also held BookKeeper's metadata, was
killed. The new owner couldn't read the earlier record until the store was back.

**The cause.** A ledger was opened at its first read, and opening needs BookKeeper's metadata store. A handle was also dropped after an hour without use.

**The fix.** Each node [reads the chains ahead](reads-need-store.md), and keeps the cluster's newest 4,096 ledgers open (`ReadHandles`), its own among them.

**What is left.** Older ledgers are still opened at their first read. Each open ledger costs the metadata store a watch for each node, so all can't be
kept open. A node doesn't know which logs its topics point into without reading their indexes, and BookKeeper's client offers no way to read a ledger from
metadata that was saved elsewhere.

**The cost.** Up to 4,096 handles on each node, and as many reads of the metadata store at its start. We haven't measured that in a large cluster.

**The tests.** `LogsContract.aLogThatWasNeverReadIsReadWhileTheStoreIsAway` shows the fix.
`BookKeeperLogsTest.withoutTheMetadataStoreOnlyTheNewestLedgersAreRead` is expected to fail.

**What was run.** The first test with and without the fix, the second, and the tester's script with and without its control.

**How it was settled.** It is now [a stated limit](../../docs/operating/bookkeeper.md#limits). It belongs to that engine. The test now asserts that the older ledger isn't read while the store is away, and is once it is back.
