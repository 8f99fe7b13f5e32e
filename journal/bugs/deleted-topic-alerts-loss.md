# Deleting a topic fired the alert for lost records

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** `CleaveOffsetIsBeyondTheEnd` fired for days after a topic with a group's offset was deleted.

**Cause.** Owners gave 0 as the end of a topic that doesn't exist.

**Fix.** They say that it doesn't exist, and such offsets don't count. The price is that this alert no longer shows a topic that was lost whole. Tombstones are dropped too soon to tell the two apart.

**Tests.** `GroupLagMonitorTest`.
