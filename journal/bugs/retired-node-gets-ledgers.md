# A restart waited for ever for retired nodes

Status: fixed.

An independent tester of the operator's tools found it. All three machines were back with their disks, and no record could be read.

**The cause.** When only two machines are up, a ledger's third place goes to a node that is down. `Placement` gave a retired node the same cost as one
that will return, and closing a ledger after a restart needs all three bookies.

**The fix.** A node that is draining and down costs more than any other choice, and no longer counts as one of the cluster's machines. A writer whose
open ledger has such a node moves to a new ledger.

**The cost.** None.

**The tests.** `RollPolicyTest.aMachineThatIsDown…`, and the log simulator's `HealthRule` with the fault `RETIRED`. The tester's script passes on real
processes, with and without its control.
