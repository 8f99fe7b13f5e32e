# A size limit could take the checkpoint that the newest backup needs

Status: fixed.

**Found by** reading the code.

**How it showed.** A restore would lose a log's younger records too, although they were still on disk.

**Cause.** Only expiry by age heeded the backup's mark.

**Fix.** `BackupHold` keeps each log from its checkpoint on, until the limit comes to a ledger that began after the backup. The mark now lists each log's last ledger for that. The status names a node that is well over the limit or nearly full for this reason.

**Test.** `SizeLimitTest.theNewestBackupsCheckpointStays…`.

**Cost.** After a last backup a disk can exceed the limit for a while, by up to the limit itself. If it fills first, it waits for another backup or for `cleave table forget-backup`.

Holding until the next backup was rejected, since a chain loses only its front, and one backup would switch the limit off for a whole retention.

**The rest.** Once the limit had overtaken the backup on one disk, the checkpoint went, although it still led to records on quieter disks. Now the chain drops it, but the disks keep it, up to the end of the backup's last ledger (`BackupPins`).
It goes when no log has an entry from before the backup, or with the next backup. A disk exceeds the limit by that much meanwhile. Repair and drains don't copy such entries, and a mark that an earlier version left keeps none.
`SizeLimitTest.theNewestBackupsCheckpointStaysOnDisk…` shows it.
