# After a restore, acknowledged appends went into another life of the topic

Status: fixed.

Found by an independent tester of the operator's tools. A topic was deleted and created again after the backup, and its partition 0 came back in the
old life. Appends to the other partitions were acknowledged, couldn't be read by id, and were destroyed when a partition was added.

**The cause.** A restore takes each log and each moved range back to another moment, and nothing compared a topic's partitions afterwards.

**The fix.** Every loss, be it a new epoch or `cleave node accept-loss`, raises a number that each node works out from the table. The owner of a
partition 0 raises its settings' version to that number, and the usual copying of settings then replaces every partition that is missing or of another
life. A partition above 0 with a lower version refuses appends and expires nothing. No format changes.

**The cost.** After a loss, appends to partitions above 0 wait for their partition 0, also if that is unserved or its disks are full. From then on a
node scans each range once when it gets it, and each such partition takes about 200 bytes more. Missing partitions are created again without being
asked for.

**The test.** `AfterALossTest.aPartitionOfAnotherLife…`.

**What was run.** The tester's script passes with a restore and with a store that went back, and so does its control.
