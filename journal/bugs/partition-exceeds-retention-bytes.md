# A partition could hold several times its `retention.bytes`

Status: fixed.

**Found by** independent testing.

**How it showed.** It held up to 6 times the limit with `compact,delete`, twice after a failover, and 7.5 times after the limit was lowered.

**Cause.** The start could move only to a mark of the appended bytes. A pass made the marks void, a replay didn't make them, and a higher limit had made too few.

**Fix.** Replays make the same marks as the owner. Where marks can't show that a partition is within its limit, `SizeSearch` adds up the real sizes. A pass no longer trims by itself.

**Test.** `ErasureSimulationTest.aPartitionComesDownToItsSizeLimit…`, which also checks at every look that a whole limit is left.

**Cost.** Setting or lowering a limit reads up to that many bytes, and now deletes older records at once. A compacted topic at its limit reads about what is appended once more.
