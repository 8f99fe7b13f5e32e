# After an accepted loss, a restore hid the records that were left

Status: fixed.

**Found by** independent testing.

**How it showed.** Disks were given up, repair recorded the holes, and the status cleared. After a backup and its restore, an ordinary topic started after all 10 of its surviving records, without an error.
In a random history, 13 of 26 topics lost 475 records that way. Any new epoch did it.

**Cause.** In a new epoch, `ReclaimedFronts` searches each older log for what has expired since the backup, and takes an entry that is gone as proof that all before it have expired. It left out ledgers whose disks were given up,
but [repair](drain-never-ends-after-loss.md) now gives those new disks.

**Fix.** The search also ends at a ledger with a hole that isn't an expiry. Its result is dropped if its own reads brought news of such a ledger.

**Cost.** If entries behind that ledger have expired since the backup, their readers wait until repair has recorded that.

**Test.** `ReclaimedLedgerTest.whatWasGivenUpBeforeTheBackup…`, which failed before the fix.
