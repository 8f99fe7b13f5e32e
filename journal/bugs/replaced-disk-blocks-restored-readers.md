# After a restore, one replaced disk kept ordinary topics from being read from their start

Status: fixed.

**Found by** independent testing, as a hole in [an earlier fix](expired-ledger-blocks-readers.md).

**How it showed.** Between a backup and its restore, ledgers expired and one disk was replaced. Asking for a topic's start then gave `KAFKA_STORAGE_ERROR`, and giving the disk up didn't help.

**Cause.** No ledger counted as expired while any of its disks had been replaced, since that might come back. Once it was given up, the ledger counted as lost instead.

**Fix.** Both now take two replaced disks, as closing a log does. Every entry was on two disks, so one alone can't have been its only holder.

**Cost.** If a restore follows both a replaced disk and a rolled-back one, readers can start after records that lay only on those two.
With two of a ledger's disks replaced since the backup, nothing can tell expiry from loss, so its readers still wait for an operator.

**Test.** `ReclaimedLedgerTest.oneReplacedDisk…`.
