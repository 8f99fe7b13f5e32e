# The newest backup could lose rewritten records of any age

Status: fixed.

**Found by** independent testing.

**How it showed.** A backup was taken, `--reclaim-after 16s` was set, and the backup was restored 53 s later. All 150 earlier records were lost. Compacted topics had the same risk by default, after an hour.

**Cause.** A round waited for a backup only at a reclaim age that the cluster had chosen, and only until a disk was full or the backup as old as the retention.

**Fix.** Every round that meets kept records waits for the next backup. [The decision](../holding-for-backups.md) has the alternatives.

**Cost.** Disks fill if backups stop, until `cleave table forget-backup` is run. The status says so.

**Test.** `RoundsTest.oldCopiesStayUntilThereIsABackupFromAfterTheSweep`.
