# A commit that waited for its topic's owner landed after the next one

Status: fixed.

**Found by** an independent tester of the clients and the gateway. A Java consumer with a short timeout had two commits acknowledged while its topic failed over, and the earlier offset was stored.

**The cause.** A commit first looks up its topics. The abandoned first copy finished that after the repeat and the next commit, which came on a new connection.

**The fix.** A commit's [claim](../../docs/internals/late-requests.md) is checked after the look-up, in the step that puts it to the group. It fails once the member has hung up, or has committed over a newer connection.

**What it costs.** Nothing beyond [the fix for late commits](commit-goes-back.md).

**The test.** `LateChangeIT.lateChangesToAGroupUndoNoLaterCommit` shows the rule, but not a slow look-up. The tester's script showed nothing after the fix, with and without the trigger.
