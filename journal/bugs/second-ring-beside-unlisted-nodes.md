# A wiped store is seeded again if every process that is asked is empty too

Status: a limit of the fault model.

Found by the project's own reasoning, and listed as a known limit. The store is wiped and founded again with `--found`, and the coordinator and all of
`cluster.peers` have empty disks. A second ring is seeded, although other nodes hold the first one's data. They refuse the new cluster, and keep their
data.

**The cause.** The store and the listed peers are all that a new coordinator knows of.

**The fix.** None is possible. Every disk that it can ask is as in a new cluster, and so is the operator's word. Nodes that objected unasked would
help only if they happened to be first, and would let one stray node stop any new cluster. [The case of an empty list](second-ring.md) is fixed.

**The cost.** None.

**The test.** `CoordinatorRoleTest.aWipedStoreIsSeededAgainIf…` is expected to fail.

**What was run.** Only that test.

**How it was settled.** It is now [a stated limit](../../docs/concepts/guarantees.md#the-limits-of-the-fault-model). It loses no record, and the other nodes refuse the new cluster. The test now asserts that the second ring is seeded and that the veteran keeps its cluster.
