# Three copies on one machine counted as three

Status: fixed.

An independent tester of the storage found it. A cluster grew from one machine to three, the status was 0 at once, and replacing the first machine's
disks lost records.

**The cause.** `RepairPlan.soundCopies` counted nodes, although repair itself goes by machines.

**The fix.** It counts machines if the cluster has three, for the status, the metrics and the order of repair. A smaller cluster can still be healthy,
and the status's text says that losing a machine can lose records.

**The cost.** The status stays at 10 until repair has spread the copies.

**The tests.** `RepairPlanTest.copiesOnOneMachine…`, and the log simulator's `HealthRule` with the fault `MOVED`. The tester's script passes on real
processes, with and without its control.
