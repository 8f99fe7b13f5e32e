# An older store is believed while all who know better are away

Status: a limit of the fault model.

Found by the project's own reasoning, and listed as a known limit. [Most of the store's disks go back together](two-members-rolled-back.md), or their
machines are rolled back with their memory. If every process that saw the lost changes is away, the others go
on from the older table.

**The cause.** The store and the running nodes then hold exactly what they would hold if the lost changes had never been made and the absent nodes had
merely failed.

**The fix.** None is possible while those processes are away. Nothing that runs can tell the two cases apart, and the cluster must go on in the
second. Waiting for every node would let one dead machine stop the cluster at each election. Making each commit wait until most nodes have saved a
mark would make the nodes a second store, which more old disks would defeat in the same way.

[Two narrower gaps](marks-lost-or-outdated.md), after a power cut and after a long absence, are closed.

**The cost.** None.

**The test.** `StoreVerifierTest.anOlderStoreIsBelieved…` is expected to fail.

**What was run.** Only that test. `RollbackSimulationTest.lateEvidence…` shows that the first process to return stops the second history.

**How it was settled.** It is now [a stated limit](../../docs/concepts/guarantees.md#the-limits-of-the-fault-model). It is loud as soon as one witness runs. The test now asserts that the older store is believed at first, and is barred once the node that knows better has started.
