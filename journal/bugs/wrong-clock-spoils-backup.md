# A wrong clock released what the newest backup needed

Status: fixed.

**Found by** independent testing.

**How it showed.** With the lease holder's clock an hour ahead, a restore of a backup that was two minutes old lost 200 of 200 records.

**Cause.** A backup's age was the difference between two machines' dates. The wait of a round no longer ends with age, which closed the case that was seen. The hold on the backup's checkpoints still compared its date with the store's.

**Fix.** `LedgerAges` counts the backup's age too, by time that was seen to pass. A process that restarts takes it up from the stored ages of ledgers that began after the backup. The date is only shown.

**Test.** In `RetentionTest`, `theNewestBackupsCheckpointStaysUntilTheRecordsAfterItHaveReachedTheRetention` with dates that are 30 days wrong, and `aKeeperThatRestartsLearnsTheBackupsAgeFromLedgersThatBeganAfterIt`.

**Cost and limits.** Each pass of expiry reads one more znode. Restarts and restores can make a checkpoint stay longer than needed.
