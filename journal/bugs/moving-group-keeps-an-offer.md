# A group that keeps moving keeps an offer to a member that has unsubscribed

Status: open.

**Found by** reading the code of [the consumer protocol](../consumer-protocol.md).

**How it shows.** A member unsubscribes from a topic between being offered one of its partitions and beginning it. Nobody reads that partition until the group has stayed on one node for 15 s. Nothing is lost.

**Cause.** The member gets 15 s to begin, and each new coordinator counts them afresh.

**Why it is open.** [`RollCall`](moving-group-keeps-dead-member.md) could store that time too. But a count that is wrong there gives a partition two readers, and this takes a subscription that changes within one heartbeat, and moves that never rest.

**Test.** `ConsumerProtocolTest.alsoInAGroupThatKeepsMoving` is expected to fail.
