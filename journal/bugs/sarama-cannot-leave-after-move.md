# Sarama couldn't leave a group that had moved

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** A member that had committed nothing since its group moved got `NOT_COORDINATOR` from `Close`. Its partitions stayed unread until its session timed out.

**Cause.** [The old node passes Sarama's heartbeats on](kb31-rejoin-at-a-new-coordinator.md), so Sarama doesn't hear of the move. It sends its LeaveGroup once, to the same node.

**Fix.** That node passes on the leave too, if it is of Sarama's version. A member's id is never used again, so a late leave does no harm.
In Sarama 1.22's source, every other request about a group (JoinGroup, SyncGroup, OffsetFetch and OffsetCommit) makes it look for the coordinator again when it is refused.

**Cost.** A new message between nodes, `PassedLeave`.

**Test.** `MovedGroupIT.theOldNodePassesSaramasLeaveOn`. With the relay turned off it fails, on `NOT_COORDINATOR`.

**What was run.** Two real Sarama members had sessions of 30 s, and one closed after two moves of their group. The other had all partitions 33 s later before the fix, and 4 s later after it.
