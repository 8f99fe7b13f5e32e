# In a quiet cluster with backups, the objects of deleted records were never deleted

Status: fixed.

**Found by** independent testing, before the object store was released.

**How it showed.** All topics had been deleted and the disks' packs had gone. A backup was taken every 9 s, and the bucket got no deletion.

**Cause.** An object waits for a backup of a later version of the table than the one at which its ledger went, and a disk's copy does so after its upload. While the table stood still, no backup had one.

**Fix.** Nodes report the version that they wait to see passed, and the lease holder makes one empty commit if the table still has it. Counting the backups that a node sees wouldn't do, since a slow one may have begun earlier.

**Test.** `RoundsTest.aTableThatStandsStillGetsOneCommitForUploadsThatAwaitALaterBackup`.
