# A backup held expiry back while the status was healthy

Status: fixed.

**Found by** independent testing.

**How it showed.** After one backup nothing was reclaimed for five reclaim ages. The status had no problem, and `cleave_expiry_waiting_seconds` was 0.

**Cause.** The lease holder counted only waits for owners, and named the backup only once a disk was filling.

**Fix.** From the moment that a round is otherwise due, the wait for a backup counts like any other.

**Test.** `RoundsTest.oldCopiesStayUntilThereIsABackupFromAfterTheSweep`.
