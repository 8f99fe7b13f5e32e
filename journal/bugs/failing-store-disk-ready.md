# In a quiet cluster a store member whose disk gave I/O errors said that it was ready

Status: fixed.

An independent tester gave the lead, and it was then shown on separate processes, with a library that fails every sync in one member's folder. After 10 s its `/readyz` still said 200,
for a leader and for a follower. `cleave status` did exit with 10, since its own write ended that member.

**The cause.** [The probe of a quiet disk](hung-idle-leader-status-0.md) took an error for an answer, and left errors to the member's own writes.

**The fix.** While the probe's write or sync fails, the member stays out of the quorum, as it does while its disk hangs. Its `/readyz` says that its disk refuses writes. A probe file that can't be opened doesn't count.

**The cost.** One passing error takes a member out for about 2 s, and costs an election if it leads.

**The test.** `HungLeaderTest.aDiskThatRefusesWrites…` fails without the fix.

**What was run.** The same case after the fix. Both `/readyz` said 503, and the cluster was healthy again once the errors ended.
