# A late DeleteGroups erased a later commit

Status: fixed.

**Found by** an independent tester of the clients and the gateway. A deletion through a gateway went unanswered during a cut, and was repeated with success. TCP delivered the first copy after the next commit.

**The cause.** It is that of [commits that went back](commit-goes-back.md).

**The fix.** A gateway names its ring ahead of the deletion, and the owner refuses one from before the group's last move.

**What it costs.** Nothing more.

**The test.** `LateCopiesTest.aGroupRefusesEveryChangeFromBeforeItsLastMove` and `LateChangeIT.lateChangesToAGroupUndoNoLaterCommit`. The tester's script showed nothing after the fix, with and without the trigger.
