# With a size limit and kept records, regular backups kept the status failing and the disks over the limit

Status: partly fixed.

**Found by** independent testing.

**How it showed.** With a limit of 128 MiB, one compacted record and a backup every minute, a node reached 655 MiB, and the status failed at 45 of 55 looks.

**Cause.** Every round waits for the next backup. The size limit asked for a round only when it was already due.

**Fix.** In a cluster with backups the limit asks a quarter of itself early. The status doesn't count the wait as a problem while backups come at their usual pace and no disk is nearly full.

**Test.** `SizeLimitTest.aRoundThatMayWaitForABackup…` and `RoundsTest.theWaitForARegularBackup…`.

**Cost.** Kept records are copied about a third more often at the limit. A new lease holder must see two backups before it knows their pace.

**The second interval.** That run writes three times the limit between two backups, and still reached 607 MiB, since each backup freed only what the limit had wanted at the one before.
Longer rounds are now swept while a backup is awaited, and it releases the longest cut that was swept before it (`SweptCuts`). `RoundsTest.aBackupFreesAll…` was expected to fail and now passes, and
`aBackupFreesNothing…` checks that nothing goes early. It costs two commits every 2 s at most, while the limit wants more.

**What is left.** A log loses only its front, and the newest backup needs the kept record where it lay then, so what is written between two backups must stay. Keeping the limit too would make that backup lose the record.
