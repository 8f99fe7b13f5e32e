# Repair of a long ledger undid the acceptance of its loss

Status: fixed.

**Found by** reading, while [another bug](absent-node-loses-last-copy.md) was fixed. Independent testing found it with real processes.

**How it showed.** Copying what was left of a ledger took over 5 s before it reached a lost entry. Repair then stopped for good, reads of that entry waited, and the status asked for `cleave node accept-loss` again. That changed nothing until the node had restarted.

**Cause.** Repair notes its progress after each stretch. The copy went on naming the replaced disk, but got the present table version, and an acceptance covers only copies that are older than the node's incarnation.

**Fix.** A copy keeps its date for as long as it names the replaced disk (`Ledger.afterRepair`). For a chain that an earlier version left that way, restart the node and accept its loss again.

**Cost.** None.

**Test.** `GivenUpDisksTest.aLossStaysAccepted…`, which failed before the fix.
