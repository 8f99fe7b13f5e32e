# A restore gives up a moved ledger whose holders aren't running

Status: a limit of the fault model.

Found by the developer who fixed [a related bug](restore-after-new-disks.md), by reading. A ledger was open at the backup. Repair later moved it off
its nodes, whose disks were emptied, and an operator gave those disks up. If no node that had it was live when the log was closed, the log ended
before it. If one lagging disk was left, the log ended where that copy did, although a running node had all of it.

**The cause.** Only live nodes were asked, and only for a ledger that seemed empty.

**The fix.** Repair leaves a copy where it was, so a ledger's own disks can tell a quiet log from a moved ledger until two of them have been replaced.
From then on every node that the table lists is asked, and waited for, unless it was drained.

**What can't be fixed.** A node that joined or was undrained after the backup isn't known to the restored table. While it is away, the store and the
disks that answer hold just what they would if it had never existed, and the operator has said to go on without the old disks. The same goes for
[a longer retention](fork-forgets-retention.md) that only such nodes remember.

**The cost.** In that rare case the log waits for a node that is down, until it or a stand-in with an empty disk is started.

**The test.** `OlderChainTest.aLaterLedgerWaits…` and `aLedgerThatOneLaggingDisk…` failed before the fix. `aLaterLedgerIsGivenUpWhile…` is expected to
fail. It now empties the disks, where it used to delete the ledger from disks that stayed, which only expiry does.

**What was run.** Those tests.

**How it was settled.** It is now [a stated limit](../../docs/concepts/guarantees.md#the-limits-of-the-fault-model). The node that has the ledger now reports it when its sweep gets there, and keeps it until the report is dismissed ([the witnesses](../witnesses-of-a-loss.md)). Before, it would have deleted the ledger along with the log's others. The test is now `OlderChainTest.aLedgerThatWasGivenUp…`.
