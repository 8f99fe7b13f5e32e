# A size limit could take the checkpoint that the newest backup needs

Status: fixed.

**Found by** reading the code.

**How it showed.** A restore would lose a log's younger records too, although they were still on disk.

**Cause.** Only expiry by age heeded the backup's mark.

**Fix.** `BackupHold` keeps each log from its checkpoint on, until the limit comes to a ledger that began after the backup. The mark now lists each log's last ledger for that. The status names a node that is well over the limit or nearly full for this reason.

**Test.** `SizeLimitTest.theNewestBackupsCheckpointStays…`.

**Cost.** After a last backup a disk can exceed the limit for a while, by up to the limit itself. If it fills first, it waits for another backup or for `cleave table forget-backup`.

Holding until the next backup was rejected, since one backup would switch the limit off for a whole retention. So a backup that the limit has overtaken on some disk counts as expired, like one that is older than the retention. In a large cluster its restore can then also lack old records that lie on quieter disks, as the restore's forecast says. A mark that an earlier version left holds nothing against the limit.
