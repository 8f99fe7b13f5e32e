# Sarama still rebalanced in most planned moves of its group

Status: fixed.

**Found by** an independent tester, on real processes.

**How it showed.** A directly connected Sarama member read a busy topic while its group was moved there and back. It rejoined in 3 of 6 moves. No record was lost or read twice.

**Cause.** The old node [relays Sarama's heartbeats](kb31-rejoin-at-a-new-coordinator.md), but did so only on the connection that had brought the earlier ones. It closes that connection when it refuses the first commit after the move.
If a heartbeat was due before the next commit, Sarama connected to the old node again, was refused, and ended its session.

**Fix.** The node remembers the last 65,536 members whose heartbeats it could relay, whatever their connection (`HeartbeatRelay`). Since [a later fix](sarama-rejoins-after-two-moves.md) it relays them for any member.

**Cost.** Up to about 4 MB of a node's heap.

**Test.** `MovedGroupIT.theOldNodePassesSaramasHeartbeatsOn` now also sends a heartbeat over a new connection, and fails without the fix. The tester's script showed no rebalance in 6 moves with it.
It did show the [error that a partition's return costs](late-change-meets-returning-partition.md).
