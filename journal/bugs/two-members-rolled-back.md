# Two store members that are rolled back together can outvote the one that is right

Status: a limit of the fault model.

Found by the project's own reasoning, and listed as a known limit. A commit was on three members of five. Two of those come back with older disks
while the third is away, and the four go on without the commit. In a store of three, two rolled-back members wait for the third and catch up from it.
That saves a commit only if one of the three disks that the members are running on has it. A commit needs just two members, so the third may lack it.
A disk that isn't mounted doesn't count, and an empty disk is as bad as an older one.

An independent tester saw that once. One member had presumably been cut off during a commit, the second came back on an older volume, and the third on an empty one.
All three answered, so they went on and made another commit of the same version. When the third had its real volume back, it took the leader's tree in
place of its own, and its node barred the store. No wrong answer was seen.

**The cause.** A restarted member allows for one rolled-back disk among those that answer, not for two.

**The fix.** None is possible short of waiting for all five. The four disks hold just what they would if the commit had never been made, and a store
of five has to restart without one member. A ZooKeeper of one's own has no such guard at all. In either case the nodes' marks then bar the store,
[unless all who know better are away](older-store-unnoticed.md).

**The cost.** None.

**The test.** `StoreDisksTest.twoRolledBackAndTwoLagging…` is expected to fail. `twoRolledBackMembersOfThree…` passes.

**What was run.** Those tests, and the tester's late mounts under cuts, which showed it in one run of five.

**How it was settled.** It is now [a stated limit](../../docs/concepts/guarantees.md#the-limits-of-the-fault-model). The nodes' marks make it loud. The test now asserts that the four go on from the older version.
