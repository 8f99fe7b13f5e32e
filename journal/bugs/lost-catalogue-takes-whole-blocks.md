# A compacted topic's lost catalogue took blocks that had sound copies

Status: fixed.

**Found by** reading the code. [The design](../what-a-loss-leaves.md) listed it as left over.

**Cause.** The logs also hold blocks that later passes have replaced. Nothing told those from current ones, and they can bring a deleted key back, so none was used.

**Fix.** From format level 6 on, [blocks say which tombstones they have been through](../../docs/internals/losses.md#lost-parts-of-an-index-or-an-archive), and an archive how far it has dropped any.

**Rejected.** Going by the order of the log fails for the last pass, whose blocks come before its publication. The count of tombstones' ages can't stand for what has been dropped, since a longer `delete.retention.ms` resets it.

**Cost and limits.** About 12 bytes for each compacted topic, and as many for each block. Replaced values can show again until the next pass. If two passes are lost whole and the second dropped tombstones,
nothing can tell whether an older block's keys were deleted, so it isn't used.

**Test.** `LostCatalogueSimulationTest`, in which about a third of the seeds failed before.
