# A topic's own retention stopped while the disks were full

Status: fixed.

**Found by** independent testing, by reading.

**How it showed.** Records stayed readable beyond their topic's `retention.ms`.

**Cause.** A new start has to be written to the log, and only the reserve is left. Showing a start that isn't stored would let records come back after a failover.

**Fix.** Each owner may spend a 32nd of its reserve on such starts. It was first thought that they would use the reserve up, but full disks take no appends, so each topic needs only a few.

**Test.** `TopicSettingsSimulationTest.aTopicsOwnRetentionGoesOn…`.

**Cost.** That share of the reserve. A node with very many such topics can use it up, and their retention then waits for room.
