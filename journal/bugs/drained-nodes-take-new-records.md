# Drained nodes that still ran took the only copies of new records

Status: fixed.

Found by an independent tester of the operator's tools. Two of five nodes were drained, and said to be safe to switch off. The other disks then filled, appends were acknowledged by the two alone,
and about 2,400 records were lost when they were switched off.

**The cause.** `Placement` preferred a draining node that ran to any node that was full, slow or down. [An earlier fix](retired-node-gets-new-ledgers.md) covered only one that was off already.

**The fix.** A draining node costs more than any other on a machine of its own, whether it runs or not. A drain leaves three other machines, so it gets no new ledger.

**The cost.** A drained node no longer stands in. With fewer than two other disks that work, appends are refused until `cleave node undrain`.

**The test.** `RollPolicyTest.drainedNodesThatStillRun…` fails without the fix.

**What was run.** The tester's script, once. Appends were refused once the disks were full, and all 6,209 acknowledged records were read back.
