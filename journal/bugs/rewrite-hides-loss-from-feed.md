# After a rewrite a feed passed over lost records without a notice

Status: fixed.

**Found by** independent testing.

**How it showed.** Five records that a rewrite had written off were simply missing from the feed.

**Cause.** Every gap in an archive was taken for compaction's.

**Fix.** `OwedRecords` calls a gap lost if it lies beyond what compaction has thinned, in a cluster that has had a loss.

**Test.** `OwedRecordsTest`.

**Cost.** In such a cluster, the gaps that transactions leave in an archive get notices too.
