# A first backup that failed stopped all expiry

Status: fixed.

**Found by** independent testing.

**How it showed.** A backup that couldn't write its file exited with 1, and from then on every round of expiry waited for its successor.

**Cause.** A first backup leaves its mark before it reads the chains, and nothing took that back.

**Fix.** A run that saves nothing withdraws the mark that it made. A plain deletion could leave a concurrent run unprotected, so that one first raises the mark's data version. See `FirstMark`.

**Test.** `BackupTest.aFailedBackupWithdrawsItsMarkUnlessAnotherReliesOnIt`.

**Limits.** The mark stays if the run is killed or loses the store, or if two overlapping runs both fail. The status then names the two commands that end the wait.
