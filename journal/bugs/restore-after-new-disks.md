# A restore emptied topics whose records were whole on replaced disks

Status: fixed.

Found by an independent tester of the operator's tools. After the backup, all three disks of a ledger were replaced and repaired. After the restore
and `cleave node accept-loss`, the ledger was closed as empty, with a healthy status.

**The cause.** Recovery never asked a replaced disk. By reading, and then in a test, the same happened to a ledger that repair had moved to other
nodes, or that had expired.

**The fix.** A replaced disk is asked, and only its "no" counts for nothing. In a later epoch, an open ledger that none of its nodes has is looked for
on every live node, and so is an entry of an ended one. A log that a partition relies on is closed as empty there only after `cleave node
accept-loss`. [One case is left](moved-ledger-of-absent-node.md).

**The cost.** Closing a log can wait for a node with a replaced disk that is down. Repaired copies don't say how far the ledger was durable, so
recovery reads all of such a ledger.

**The test.** `BadDiskTest.closingKeepsWhatReplacedDisksHold` and `OlderChainTest`.

**What was run.** The tester's script passes, with and without its control. A variant in which the three nodes are drained to new ones and then
emptied left every record unreadable without the search of other nodes, and passes with it.
