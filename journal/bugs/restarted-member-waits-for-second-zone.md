# After the loss of two zones, a restarted store member waits for the other one

Status: open.

**Found by** [the audit](../closing-audit.md), whose `two-zones` didn't serve after one of two lost zones had restarted.

**Cause.** Both the logs and the store waited for the other zone. [Standby copies](../standby-copies.md) ended the logs' wait. The store still has one member that kept running and one that can't prove that its disk is up to date.

**Why it is open.** [No safe fix is possible](../standby-copies.md#what-cant-be-had): the running member sees the same if the absent one has commits that the restarted one has forgotten.

**Test.** `StartupPollTest.aRestartedMemberAndOneThatKeptRunningAreEnough` is expected to fail. `withOneBadDiskNoCopyThatLacksACommit…` has the case that forbids it.
