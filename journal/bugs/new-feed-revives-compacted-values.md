# A new feed served values that compaction had removed

Status: fixed.

**Found by** independent testing.

**How it showed.** An erased value and its tombstone were in the feed.

**Cause.** The feeder read the logs first, where replaced values stay.

**Fix.** Compacted records that are older than the feed are read only from the archive.

**Test.** `FeedScenariosTest.aNewFeedGetsOnlyWhatCompactionHasLeft`.

**Cost.** None.
