# A feed repeated records after reclaiming and a failover

Status: fixed.

**Found by** independent testing.

**How it showed.** The last offer before a cut was in the feed twice.

**Cause.** The feed's heir read the batches beyond its cursor only from the logs.

**Fix.** It reads through `OwedRecords`. Trims and compaction spare what is beyond the cursor.

**Test.** `FamilySimulationTest`.

**Cost.** None. [A feed whose own records have expired](feed-repeats-after-its-own-expiry.md) can still repeat.
