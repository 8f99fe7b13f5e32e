# A gateway read records several times over, so a tenant got a fraction of its read quota

Status: fixed.

**Found by** an independent tester of the fix for [deleted records](gateway-serves-deleted-records.md), which had caused it.

**How it showed.** With a quota of 8 MB/s, a consumer of four owners' topics got 1.2 MB/s through a gateway.

**Cause.** The first form of that fix threw late records away, and owners charge for every copy. While a fetch waited for a throttled owner, the gateway also polled the others again for records that it already had.

**Fix.** [Late records are held](gateway-waits-for-slow-owner.md). A fetch that has enough polls only the owners whose check it awaits, and a throttled owner is checked only after its pause.

**Cost.** None known.

**Test.** `FetchRouterTest.recordsAreNotReadAgainWhileTheirFetchWaitsForACheck`. It failed before the fix and passes with it. The tester's script now measures 7.6 MB/s. Only that script covers the throttled owner.
