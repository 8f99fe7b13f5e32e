# A paused gateway put a group's offset back

Status: fixed.

**Found by** an independent tester of clients' histories. Members gave up commits at a paused gateway, and committed later offsets through another. The first gateway woke and passed its commits on.

**The cause.** Nothing ordered one member's commits over different connections, and the gateway forwarded a request before it noticed the hang-up behind it.

**The fix.** A gateway reads its client's socket once more before it sends a change. The node refuses a member's commit on a connection that is older than the one of its latest. [Late requests](../../docs/internals/late-requests.md) has the whole design.

**What it costs.** One more hop between the gateway's threads for each commit.

**The test.** `LateChangeIT.lateChangesToAGroupUndoNoLaterCommit` and `aChangeWithAHangUpBehindItIsDropped`. The tester's script showed nothing after the fix, with and without the trigger.
