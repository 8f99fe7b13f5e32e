# A node that wrote nothing didn't learn that the disks were full

Status: fixed.

**Found by** a full build of 384cd3f8, in which `FullDisksIT` had an append acknowledged while the status said that appends were refused.

**How it showed.** The record was stored, so nothing was lost. But the manual says that appends are refused once most disks are full, and the status and `cleave_node_refusing_appends` left that node out.
Repeating the drill's first half 40 times showed it twice: all three disks were full, and not every node refused appends. The drill fails if the third one owns the topic that it tries.

**Cause.** A writer learnt of a full disk only from a refused entry, and afterwards asked only the disks that it knew to be full. One whose last entry had just fitted knew nothing, and its next append went into the reserve.

**A wrong guess.** A probe that can't be sent ends with the same code as one that a bookie with room refuses. But probes have links of their own, which don't fill.

**Fix.** A writer asks all disks of its ledger once a second while its own disk is nearly full or full, or while it knows one of them to be full. An answer that was overtaken by a refusal no longer counts as room.
Asking always would cost an idle cluster three requests a second for each node. So an idle node whose own disk has much room still learns from its first refused entry, which the reserve takes.

**Test.** `FullDisksSimulationTest` fills every disk of an idle cluster. All ten seeds fail without the fix. `FullDisksIT` is unchanged. `RollPolicyTest` now expects the ledger's other disks among those that are asked.

**Cost.** Three probes a second from each node whose disk is nearly full.
