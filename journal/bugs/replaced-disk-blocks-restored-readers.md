# After a restore, one replaced disk kept ordinary topics from being read from their start

Status: fixed.

**Found by** independent testing, as a hole in [an earlier fix](expired-ledger-blocks-readers.md).

**How it showed.** Between a backup and its restore, ledgers expired and one disk was replaced. Asking for a topic's start then gave `KAFKA_STORAGE_ERROR`, and giving the disk up didn't help.

**Causes.** No ledger counted as expired while any of its disks had been replaced. Once that was given up the ledger counted as lost, and readers never passed lost records.
The search for a log's first entry also took expiry for a clean cut, although one disk may still hold a ledger that is older than one which all have deleted.

**A failed attempt.** Commit a9bc04e0 mended only the first cause. The tester's script still couldn't read 20 of 48 topics, and it was undone. That script wasn't kept, so it isn't known which of the others it met.

**Fix.** It takes two replaced disks to doubt an expiry, and the status then names the command that gives them up. Repair goes through every restored ledger anyway, and now [records what is gone](drain-never-ends-after-loss.md).
Topics start after what had expired, and readers pass what was given up.

**Cost.** If a restore follows both a replaced disk and a rolled-back one, readers can start after records that lay only on those two.

**Tests.** `ReclaimedLedgerTest.oneReplacedDisk…`, `twoReplacedDisks…` and `repairFindsWhatHasExpired…`. A new script with real processes couldn't read 41 of 48 topics before the fix, and reads all after it.
