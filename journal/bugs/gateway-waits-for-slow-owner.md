# Behind a gateway, one slow owner delayed a consumer's other topics in every fetch

Status: fixed.

**Found by** an independent tester of the fix for [deleted records](gateway-serves-deleted-records.md), which had caused it.

**How it showed.** A consumer read a backlog from an owner whose link was limited to 4 Mbit/s. Another owner's records then came 2.7 s late.

**Cause.** The first form of that fix threw late records away, and made each fetch wait while an owner with a backlog sent them again.

**Fix.** The gateway holds late records, and a fetch waits only for a short answer that confirms them.

**Cost.** An owner that is slow to give even that answer still delays each fetch that serves its held records, by 10 s at most. Nodes of earlier builds send the records again.

**Test.** `FetchRouterTest.aSlowOwnersBacklogIsServedAfterACheckAndTheOtherOwnerDoesNotWaitForMore`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
