# Sarama rebalanced if its group moved twice within a few seconds

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** The routing partition of twelve directly connected groups was moved, and again 1.5 s later. Six and eight of them rejoined in two runs.

**Cause.** A node [relayed Sarama's heartbeats](sarama-heartbeat-on-new-connection.md) only if it had accepted one of that member's. The group left the second node before it had had any.

**Fix.** A node relays every heartbeat and leave of Sarama's version for a group that it doesn't have, once the token has been checked. It no longer remembers members.

**Cost.** None known.

**Test.** `MovedGroupIT.theOldNodePassesSaramasHeartbeatsOn` now also asks a node that never had the group, and fails without the fix. In the tester's script no group rejoins.
