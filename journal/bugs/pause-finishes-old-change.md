# A paused node finished the changes that it had begun

Status: fixed.

**Found by** an independent tester of clients' histories. A node was paused just after reading edits and creations. On waking it put `retention.ms` back, which hid acknowledged records, and created deleted topics again.

**The cause.** The guard against pauses was asked once, as the request was read. An edit that lost its compare-and-set was made again on top of the winner.

**The fix.** The client must still be waiting after the change has its ticket, so a pause at any point either drops the change or leaves it with a ticket that later changes outrank. [Late requests](../../docs/internals/late-requests.md) has the whole design.

**What it costs.** The same as [the fix for cuts](kb1-kb10-cut-node-acts-late.md). A client that hangs up without waiting for its answer may no longer get its change.

**The test.** `LateChangeIT.aChangeWithAHangUpBehindItIsDropped` and `LateCopiesTest`. The tester's script showed nothing after the fix, with and without the trigger.
