# After a restore, a topic's partitions expired records by settings that it didn't show

Status: fixed.

Found by an independent tester of the operator's tools. Partition 0 was taken back to before a change of `retention.ms`, and the others weren't. The
next change got the same version again, so they ignored it, and deleted new records within seconds.

**The cause.** Versions of settings came round again after a loss, and nothing copied the settings anew.

**The fix.** [The same as for mixed lives](restore-mixes-topic-lives.md).

**The cost.** None beyond that.

**The test.** `AfterALossTest.settingsOfTheLostHistory…`.

**What was run.** The tester's script passes with a shortened and with a lengthened retention, and so does its control.
