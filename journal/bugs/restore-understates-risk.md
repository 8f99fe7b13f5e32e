# A restore's forecast called ordinary topics safe, and they lost everything

Status: fixed.

**Found by** independent testing.

**How it showed.** `--reclaim-after` was set after the backup. The dry run named neither that nor any other reason that applied, and 150 of 150 records were lost.

**Cause.** The forecast went by the settings in the backup, which can't know of later changes.

**Fix.** The forecast no longer reads the backup's settings, and names every condition. [The loss itself](newest-backup-loses-kept-records.md) is fixed too.

**Test.** `BackupIT`.
