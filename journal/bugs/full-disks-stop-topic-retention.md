# A topic's own retention stops while the disks are full

Status: settled.

An independent tester of the storage found it by reading, and a simulated cluster shows it.

**The cause.** A topic's new start has to be written to the log, and only the reserve is left. It would free no space.

**The fix.** None. Writing starts into the reserve for as long as the disks stay full would use up the room that failovers and expiry need. Showing a start that isn't
stored would let deleted records come back after a failover.

**The test.** `TopicSettingsSimulationTest.aTopicsOwnRetentionStops…`.

**How it was settled.** It is deliberate, and errs on the safe side. So it is [documented as behaviour](../../docs/reference/topic-settings.md#a-topics-own-retention), and the test asserts it.
