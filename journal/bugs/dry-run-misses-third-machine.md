# While repair filled a third machine, the size limit's dry run said that nothing would go

Status: fixed.

**Found by** an independent tester of [the fix for drains](dry-run-misses-drain.md).

**How it showed.** A cluster on two machines got a node on a third, which repair had to give a copy of every ledger. The dry run said that about 0 B would go, and 1,860 of 6,000 records then went.

**Cause.** The dry run didn't know that repair also adds a copy to a ledger whose copies are whole, but too few or on too few machines.

**Fix.** It gives no estimate then either, and says that most records may go.

**What it costs.** An operator gets no estimate until repair is done.

**Test.** `SizeDryRunTest.aCopyThatANewMachineHasYetToGetIsAllowedFor` fails without the fix. It has too few copies; shared machines were run only with the tester's script.

**What was run.** That script, once. The dry run gave the warning, and records then went as before.
