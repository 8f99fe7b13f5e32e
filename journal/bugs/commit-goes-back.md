# An acknowledged commit went back after a cut

Status: fixed.

**Found by** an independent tester of the client and the gateway. Cleave's client or a gateway repeated a commit at the heir of a node that was cut off. TCP delivered the first copy once that node had the group back.

**The cause.** Unlike an append, a request about a group named no ring.

**The fix.** Both now name their ring ahead of every change, and the owner refuses a ring from before the group's last move. A stock client's commit is refused if the group has been away since its connection began, or if the member has committed over a newer one. [Late requests](../../docs/internals/late-requests.md) has the whole design.

**What it costs.** A small request on each connection after each change of ring. Each commit is parsed twice, and costs one more read of the socket, at a gateway and at the node.

**The test.** `LateCopiesTest.aGroupRefusesEveryChangeFromBeforeItsLastMove` and `LateChangeIT.lateChangesToAGroupUndoNoLaterCommit`. The tester's two scripts, for the Java client and for a gateway, showed nothing after the fix, with and without the trigger.
