# Splits and failovers wait for half of the nodes after the store restarts or elects

Status: a limit of the fault model.

Found by the project's own reasoning, and listed as a known limit. A split is meant to end once there is a lease holder and a store quorum.
After the store has restarted or elected a leader, nothing changes until half of the nodes have checked it.

**The cause.** Only the nodes can tell that a store has come back from older disks.

**The fix.** None is possible after a restart: a store that went on alone would be believed when it is old, and would lose acknowledged records. After
a mere election, embedded members that kept running could vouch in the nodes' place. That wasn't tried, since it would remove a safeguard to gain time
only while most nodes are away.

**The cost.** None.

**The test.** `LimitsOfTheCheckTest.aRestartedStoreIsNotUsed…` is expected to fail.

**What was run.** Only that test.

**How it was settled.** It is now [a stated limit](../../docs/concepts/guarantees.md#the-limits-of-the-fault-model). It is the loud price of surviving an old store. The test now asserts the wait and whom it names.
