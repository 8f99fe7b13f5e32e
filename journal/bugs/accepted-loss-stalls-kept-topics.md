# After an accepted loss, kept topics stayed unreadable and unnamed

Status: fixed.

Found by independent testing. Readers of a long-lived topic never reached its later records, and the status named no compacted topic.

**The cause.** Only a rewrite noticed lost records, and none was due for a week. The status showed a failed one only during a round. A read beyond the end of a log that the loss had cut short was also repeated for ever.

**The fix.** Each owner checks its kept topics after a loss, and the status shows a lasting failure at any time. It names a compacted topic's last lost offset, where it used to name only the first.

**The cost.** Once a cluster has had a loss or a restore, each new owner reads a few nodes of the index of each kept topic.

**The test.** `LossSimulationTest`, whose operator follows the status, and `GivenUpDisksTest`.

**What was run.** The tester's script passes.
