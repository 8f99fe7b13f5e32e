# A store member that restarts with a replaced member's old address stays out

Status: partly fixed.

Found by an independent tester of the operator's tools. Member 3 had been replaced at a new address, and the leader was restarted before it had the
new list. The store then had no quorum until an operator acted.

**The cause.** A restarted member needs to hear all three, and asks only its configured addresses. The runbook gave the others the new list only after
the new member had started.

**The fix.** The runbook now changes the others' files first, so that any restart picks the new list up, and a waiting member's message names the
list. Members still don't learn addresses from each other, which would take changing a running ZooKeeper's membership.

**The cost.** None.

**The test.** `StoreMovesTest.aMemberThatRestartsWithAReplacedMembersOldAddress…` is expected to fail, and then shows that the new list mends it.

**What was run.** The tester's script follows the old order, and still exits with 1. With the files changed first, it passes.

Known issue: while a store member is being replaced at a new address, another member that restarts with the old `store.members` stays out, and the
store can be without a quorum until it is restarted with the new list. Nothing is lost. Put the new list into every member's file before you start the
new member.
