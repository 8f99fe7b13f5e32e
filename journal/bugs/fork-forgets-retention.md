# A new epoch took its retention from whichever node answered first, and deleted records

Status: fixed.

Found by an independent tester of the operator's tools, in [an earlier fix](fork-undoes-settings.md). The retention had been lengthened from a minute to a day between the store's snapshot
and the nodes'. The three nodes that knew this stalled for 2 s, and a fourth, with an empty or an old disk, answered first. The fork kept the minute, and deleted all 144 of its records.

**The cause.** One node's word was enough for a new epoch's first commit, which settles the retention for good. A restore and an accepted loss did the same. That commit
could also drop what a process had added just after the coordinator had read the settings.

**The fix.** Each node notes in the store that it has said what it remembers. The coordinator waits up to 15 s for every node of the table that isn't drained. If one is still missing,
the cluster goes on with a retention of 36500d and no size limit, and the log names the node and the longest retention that the others know. The commit lands only if
the settings are still those that were read.

**The cost.** With a node away, a fork, a restore or an accepted loss takes 15 s longer, and nothing expires until an operator runs `cleave retention set`.
Nodes that the older table doesn't count on [can't be waited for](moved-ledger-of-absent-node.md).

**The test.** `NewEpochTest.aNewEpochKeepsEverything…`. It needs the new methods, so it was seen to fail with only their two conditions taken out.

**What was run.** The tester's script, with an empty fourth node and with an old one, and `RollbackIT` and `BackupIT`.
