# A slow clock hid the report of records that a restore had passed over

Status: fixed.

Found by independent testing. Cut-off nodes whose clocks were ten minutes slow acknowledged 1,081 records after the restored cluster had gone on, and reported nothing.

**The cause.** The time of the last acknowledgement, by the node's clock, was compared with the date of the epoch's first commit, by the coordinator's.

**The fix.** The node also asks the store how old that commit is, and counts back from its own present. So the distance between the clocks doesn't matter.
A clock that is set forward between the acknowledgement and the node's return can still hide the report, which the guarantees say.
Having every node that was declared stopped report would close that too, but most restores would then end in a failed status.

**The cost.** One write to the store for each log of an ended epoch.

**The test.** `GivenUpWriterTest.itReportsThough…`.

**What was run.** The tester's script passes.
