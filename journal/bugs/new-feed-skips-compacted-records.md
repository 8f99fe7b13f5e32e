# A new feed skipped a compacted member's later records

Status: fixed.

**Found by** independent testing of a fix, before any release.

**How it showed.** The feed had 119 of 1,000 records that were written after its declaration, and no notice.

**Cause.** The fix for [revived values](new-feed-revives-compacted-values.md) chose the archive by a read's first offset, and read on past the declaration.

**Fix.** A read of a compacted archive stops there, and also where the logs have records again.

**Test.** `OwedRecordsTest.onlyRecordsThatAreOlderThanTheFeedComeFromWhatCompactionHasLeft`.

**Cost.** None.
