# Idle Sarama groups rebalanced in planned moves

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** 150 groups rejoined 26 times in 40 moves.

**Cause.** The node that relayed their heartbeats asked the owner in its own table once, and passed a refusal on.

**Fix.** Sarama has [a home node](../home-nodes.md), which follows the ring. For a Sarama that gets none, the relay asks again for up to 2 s. With that alone, the script had no rejoin in 40 moves.

**Tests.** `OwnerCallsTest` and `OtherClientsIT`.

**Cost.** A relayed heartbeat or leave that nobody serves is refused after 2 s instead of at once.
