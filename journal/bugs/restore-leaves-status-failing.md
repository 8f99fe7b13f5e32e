# After a restore under a size limit, the status kept failing

Status: fixed.

**Found by** independent testing.

**How it showed.** It said that repair was restoring ledgers which the limit had taken since the backup.

**Cause.** The restored chains listed them, and the limit drops only what lies on a disk.

**Fix.** From format level 6 on, repair [records them as gone](drain-never-ends-after-loss.md). On BookKeeper the status no longer counts a restored ledger that has been deleted.

**Test.** `ReclaimedLedgerTest.repairFindsWhatHasExpired…`.
