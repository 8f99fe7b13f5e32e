# After a move of the store, the cluster waited for drained nodes

Status: fixed.

Found by an independent tester of the operator's tools. Three nodes were drained, and stopped after the coordinator. The moved store then waited for
one of them.

**The cause.** The witnesses included every node that wasn't buried, and a node that stops after the coordinators never is.

**The fix.** A draining node that no partition or split names isn't waited for. Except just after a complete backup, it still counts if it answers.

**The cost.** Fewer nodes vouch for a restarted store while drained ones are switched off.

**The test.** `WitnessQuorumTest.drainedNodesCount…`. That cost let an older store pass, so [the fix was narrowed](older-store-passes-weaker-checks.md).

**What was run.** The tester's script passes, with and without its control.
