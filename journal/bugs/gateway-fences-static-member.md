# A gateway's late copy of a join fenced the member that had sent it

Status: fixed.

**Found by** an independent tester of the clients and the gateway. Static consumers joined at the heir of a node that was cut off. Once that node had the group back, they were fenced.

**The cause.** It is that of [commits that went back](commit-goes-back.md).

**The fix.** A gateway names its ring ahead of a join, and the owner refuses one from before the group's last move.

**What it costs.** Nothing more.

**The test.** `LateCopiesTest.aGroupRefusesEveryChangeFromBeforeItsLastMove` and `LateChangeIT.aLateJoinFencesNoStaticMember`. The tester's script showed nothing after the fix, with and without the trigger.
