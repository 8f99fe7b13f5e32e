# A gateway's late copy of an OffsetDelete erased a later commit

Status: fixed.

**Found by** an independent tester of the client and the gateway. The gateway repeated the deletion at the heir of a node that was cut off, and TCP delivered the first copy after the next commit.

**The cause.** It is that of [commits that went back](commit-goes-back.md).

**The fix.** The same rule covers OffsetDelete, DeleteGroups, JoinGroup and a LeaveGroup that names an instance. [Late requests](../../docs/internals/late-requests.md) has the whole design.

**What it costs.** Nothing more.

**The test.** `LateCopiesTest.aGroupRefusesEveryChangeFromBeforeItsLastMove` and `LateChangeIT`. The tester's script showed nothing after the fix, with and without the trigger.
