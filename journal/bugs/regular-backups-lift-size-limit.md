# With a size limit and kept records, regular backups keep the status failing and the disks over the limit

Status: open.

**Found by** independent testing of a fix.

**How it showed.** With a limit of 128 MiB, one compacted record and a backup every minute, a node reached 655 MiB, and the status failed at 45 of 55 looks.

**Cause.** Every round now waits for the next backup, so that the newest one can be restored. At the size limit each round is due at once.

**Fix.** None yet. The hold prevents a loss, so it stays.

**Tests.** None yet.
