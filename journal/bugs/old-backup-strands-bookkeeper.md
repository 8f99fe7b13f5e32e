# On BookKeeper, nothing was served after the restore of an old backup

Status: fixed.

**Found by** independent testing.

**How it showed.** The ledgers that were open at the backup had expired. All partitions waited, also after `cleave node accept-loss`.

**Cause.** Only reads of ended ledgers knew that a restored ledger may be gone, so the logs could never be closed.

**Fix.** `ReclaimedLedgers` has that rule for closing too. The status names the command, and the ledger then ends without entries. Kept topics are now checked after a restore on this engine as well.

**Test.** `BookKeeperExpiryTest.aLogWhoseOpenLedger…`.
