# Accepting the loss of two disks gave up a third

Status: fixed.

Found by independent testing. One node had joined without its volume. The loss of the other two disks was accepted, and the logs were closed as empty, although that volume had every record.

**The cause.** Closing a log tolerates one replaced disk, and didn't count those that were given up against that one. A read likewise took an entry for lost once any of its disks was given up.

**The fix.** Once a ledger has had a disk given up, every other replaced disk of it is waited for, and the status names its node.

**The cost.** An operator who has lost all three must also name the node that joined by itself.

**The test.** `GivenUpDisksTest.aDiskThatWasNotNamed…`. In the log's simulation, 11 of about 5,000 seeds then waited for good, because its operator named only the nodes that were waiting to join.
It now also names one that the status asks for, if it has accepted a loss before and no entry is only on that disk.

**What was run.** The tester's script passes.
