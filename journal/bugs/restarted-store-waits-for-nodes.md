# Splits and failovers wait for half of the nodes after the store restarts or elects

Status: a limit of the fault model.

Found by the project's own reasoning, and listed as a known limit. A split is meant to end once there is a lease holder and a store quorum.
After the store has restarted or elected a leader, nothing changes until half of the nodes have checked it.

**The cause.** Only the nodes can tell that a store has come back from older disks.

**The fix.** None is possible after a restart: a store that went on alone would be believed when it is old, and would lose acknowledged records. After
a mere election, embedded members that kept running could vouch in the nodes' place. That wasn't tried, since it would remove a safeguard to gain time
only while most nodes are away.

**The cost.** None.

**The test.** `LimitsOfTheCheckTest.aRestartedStoreIsNotUsed…`.

**What was run.** Only that test.

**How it was settled.** It is now [a stated limit](../../docs/concepts/guarantees.md#the-limits-of-the-fault-model). It is the loud price of surviving an old store. The test now asserts the wait and whom it names.

**Elections were mended later.** Each member now says since which epoch it has kept running and has only added to its history (`Continuity`). A process that has lacked witnesses for 2 s asks the members.
If a majority is unbroken since some epoch, the nodes' checks from then on still count. Every commit was on one of that majority, so none can be missing.

The first guess was that having kept running is enough. It isn't: a running member may follow a leader that two old disks, or an operator's consent, have elected, and it then drops commits.
So a member's count begins again unless its new leader was seen to have all of its transactions. That errs towards the old wait, as do members of earlier versions.
It costs a waiting process one question to each member every 10 s. `MereElectionTest` plays it with real members, and `ContinuityTest` has the rules. The simulator has no elections, so it doesn't run this.
