# A pause or restart of a drained node gave up the last copies

Status: fixed.

**Found by** a second reading of [the fix for absent nodes](absent-node-loses-last-copy.md), and at the same time by independent testing with real processes.

**How it showed.** A drained node still ran, with its old copies. The three listed disks were lost and given up. While repair copied from the drained node, that was restarted, and readers passed 1,781 of 1,800 records for good.
In simulation, a node that was drained while it was down lost records in 10 of 20 seeds.

**Cause.** `UnheardNodes` left out every node that is drained and evicted, as if it were scrapped. But a drain deletes nothing, and a pause is an eviction too.

**Fix.** For a ledger that has had a disk given up, every node of the table must deny an entry (`Ledger.possibleHolders`). The status names those that are down. One that was scrapped is started with an empty disk.

| other option | verdict |
| --- | --- |
| Wait only for nodes that were drained after the ledger began, as the table's past orders show. | Built, and dropped. A drained node does get new ledgers while too few others can take them, so that is no proof. |
| Also excuse a node that was off before the ledger began. | Exact, and it would spare nodes that were removed long ago. The table doesn't record when a node was evicted, so it needs a new format level. |
| Let `cleave node accept-loss` name a node that is off. | The stored acceptance means a node's earlier disks, so that needs a new level too. |

**Cost.** After an accepted loss that leaves entries without a copy, every node that was ever drained has to run once, all at the same time. Until then those entries' readers wait, and so do heirs that must replay them.
At level 6 they can be switched off again when the holes are recorded. Below it, they are needed until the ledgers expire or the level is raised. A restore without an accepted loss waits for no drained node, as before.

**Tests.** `GivenUpDisksSimulationTest.norIfThatNodeWasDrained…` and `GivenUpDisksTest.aDrainedNodeThatIsOff…` both failed without the fix. The tester's script passes with a restart and with a pause. A variant that scraps the drained node's disk waited, and cleared once an empty node had answered.
`GivenUpDisksTest.aSurplusCopyThatTurnsUp…` made its holes with a drained node, and now makes them with one that the table doesn't list.
