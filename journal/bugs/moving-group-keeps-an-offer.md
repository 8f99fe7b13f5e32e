# A group that keeps moving keeps an offer to a member that has unsubscribed

Status: open.

**Found by** reading the code of [the consumer protocol](../consumer-protocol.md).

**How it shows.** A member unsubscribes from a topic between being offered one of its partitions and beginning it. Nobody reads that partition until the group has stayed on one node for 15 s. Nothing is lost.

**Cause.** The member gets 15 s to begin, and each new coordinator counts them afresh.

**Why it is open.** The wait must be stored, which takes a new format level. The bug loses nothing, and needs both a subscription that changes within one heartbeat and moves that never rest.

| option | outcome |
| --- | --- |
| Store the time waited for each seat and epoch, as [`RollCall`](moving-group-keeps-dead-member.md) stores silences. | This is the design for the next level. Note it at a heartbeat, and only while the seat holds an offer of a topic that it has left. Clear it at each offer, rejoin and removal, since too high a count gives a partition two readers. |
| Keep that count in `RollCall`'s record, under an id that no member has. | Refused. It is a new meaning for old bytes, and an older build wouldn't clear it at a rejoin. |
| Count the member's epochs instead of time. | Not built. They come from the group's generation, which other members raise too. |
| Fence the member, so that it joins anew. | Not built. It would lose its other partitions without a commit, and a join may be a late copy. |

**Test.** `ConsumerProtocolTest.alsoInAGroupThatKeepsMoving` is expected to fail.
