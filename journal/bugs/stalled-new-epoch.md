# A paused `cleave table accept-loss` woke and destroyed the table

Status: fixed.

Found by an independent tester of the operator's tools. The command was paused or cut off, and run again. When the first run woke, it deleted the new
epoch's commits, and after the next restart no tool could read the table.

**The cause.** Only the last write of a new epoch checked anything. A fork and a restore wrote in the same way. By reading, a late restore could also
retire the store that a second run had just filled, and a late backup could delete a running cluster's witnesses and replace a newer file.

**The fix.** All writes go through `Fence`, which puts a condition into the write's own transaction, and a procedure of many writes holds a `Claim`
that the next run deletes. [All writes are listed](../../docs/internals/store-writes.md). Chains and witnesses are now fenced by the store's record,
and seeding by the absence of a restore.

**The cost.** Each write of a chain has one more check, and waits for a new check of the store if the record has changed, which is rare.

**The test.** `InterruptedProceduresTest` stops five procedures before each of their calls to the store. It fails when the claim isn't checked.
`StoreVerifierTest.aChainIsNotWritten…` covers chains, and `LayeringTest` forbids other ways to write.

**What was run.** The tester's script passes paused and cut off, with and without its control.
