# Two checks for an older store had become weaker

Status: fixed.

**Found by** an independent review of the journal.

**How it showed.** A starting node compared the store with only [32 writers' ledgers](../sharing-chains.md), which repair could crowd out. And since [drained nodes weren't waited for](drained-nodes-still-needed.md),
two of five nodes could confirm a store of which three knew better. Two simulations had shown that in about one seed of 900, and had then been changed to leave drained nodes out.

**Fix.** A node checks every writer's newest ledger again. A drained node counts until the table has seen it stop. Just after a complete backup, exactly half of the nodes are enough if they are most of the undrained ones,
so a move from three old machines to three new ones still needs none of the old.

**Cost.** A starting node reads a chain for each writer on its disk. By arithmetic that is about 43 GB from the store for a full restart of 1,000 nodes with a month's records. It wasn't run. [A register](../restarting-quickly.md#the-check-of-the-store) now spares most of those reads.
If most nodes were drained, and ran until the coordinators had stopped, the next start waits for some of them or for stand-ins.

**Tests.** `RecentLedgersTest` and `WitnessQuorumTest.drainedNodesCount…`. `RollbackSimulationTest` and `SecondStoreSimulationTest` count drained nodes again.
