# After one restart of its home, Sarama got no starting points

Status: fixed.

**Found by** independent testing of a fix.

**How it showed.** After a restart of its home, a member was given new partitions. In the next rolling restart it skipped 164 and 90 of 1,201 records.

**Cause.** Sarama joins and syncs at the coordinator that it last had, and does the rest at its present home. That one didn't know it for a member.

**Fix.** A heartbeat or a commit shows the membership too, and what the connection has shown before is kept until then. A former home also sends a member on when it asks there where to begin. The same run then skipped none.

**Tests.** `StartingPointsTest.aMemberThatSyncedAtItsFormerHomeIsKnownByItsHeartbeat` and `SessionStartsTest`.
