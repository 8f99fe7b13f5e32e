# A new disk's wait began again without end

Status: fixed.

It had been seen in the simulator. A node with a new disk waits for `coordinator.grace` while a node on another machine is away. In a test, a neighbour that kept
restarting with new disks began that wait again each time, so neither was ever admitted.

**The cause.** Every application that differed from the last ones counted as new.

**The fix.** A node's applications to replace one listed disk count as one, unless it stays away for longer than the grace.

**What stays.** A different node's first application, and a new lease holder, still begin the wait again, each once. A new holder hasn't yet heard who is away, and each
node is owed the whole wait. A rolling restart without volumes still admits one machine's empty disks once repair has made up for the last machine's. That can't be told from
replacing disks, and loses nothing.

**The cost.** None.

**The test.** `DiskAdmissionTest`.

**What was run.** That test with and without the fix.
