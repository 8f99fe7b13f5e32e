# With a size limit and kept records, regular backups kept the status failing and the disks over the limit

Status: partly fixed.

**Found by** independent testing.

**How it showed.** With a limit of 128 MiB, one compacted record and a backup every minute, a node reached 655 MiB, and the status failed at 45 of 55 looks.

**Cause.** Every round waits for the next backup. The size limit asked for a round only when it was already due.

**Fix.** In a cluster with backups the limit asks a quarter of itself early. The status doesn't count the wait as a problem while backups come at their usual pace and no disk is nearly full.

**Test.** `SizeLimitTest.aRoundThatMayWaitForABackup…` and `RoundsTest.theWaitForARegularBackup…`.

**Cost.** Kept records are copied about a third more often at the limit. A new lease holder must see two backups before it knows their pace.

**What is left.** That run writes three times the limit between two backups, and still reached 607 MiB. A log loses only its front, and the newest backup needs its checkpoint to find the kept record, so one interval's writes must stay. The second interval could be saved by sweeping for the next round while one waits. That wasn't built.
