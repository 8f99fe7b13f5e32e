# After a move of the store, the cluster reclaimed what the newest backup needed

Status: fixed.

**Found by** independent testing.

**How it showed.** The store was moved, a busy compacted topic made the cluster reclaim early, and the move's backup was restored. None of 200 ordinary records could be read.

**Cause.** The mark of the newest backup lies in the store, and a restore wrote none.

**Fix.** A restore marks the backup that it restores. Three more ways to have no mark were found by reading: a backup below format level 3 left none, a first backup left it only after its file was saved, and the BookKeeper engine never read it. All are closed. A fork drops the original's mark.

**Cost.** An operator who moves the store and takes no more backups must give that one up, if the cluster has kept topics.

**Test.** `BackupTest`. The BookKeeper engine's part has no test, but `CoordinatorLogs` no longer compiles without it.
