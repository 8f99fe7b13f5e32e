# A returning node's surplus copies made the size limit delete records

Status: fixed.

Found by an independent tester of the core. The fullest node was stopped, and repair made its copies elsewhere. A limit was set that its dry run said would delete nothing.
When the node came back, 236 of 620 records went from every copy.

**The cause.** A disk keeps entries whose chain has forgotten its copy, until they expire, and `SizeLimiter` counted them.

**The fix.** It leaves out the ended ledgers that don't list its node.

**The cost.** Such a disk can exceed the limit by its surplus copies, until those expire or another disk's limit drops them. Emptying it before it returns avoids that.
That could [fill every disk](surplus-fills-disks.md), so they count again on a disk that is full, and the dry run names the absent nodes.

**The test.** `SizeLimitTest.aCopyThatItsChainHasForgotten…` fails without the fix.

**What was run.** The tester's script, once, without the drain. No record went.
