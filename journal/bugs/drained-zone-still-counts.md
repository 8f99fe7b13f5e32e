# The status counted a drained zone

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** After the only node of a zone was drained, the status said `in 3 zones`. Losing another zone then left 43 of 64 partitions unserved.

**Cause.** The command counted the zones of all live nodes, while placement leaves draining nodes out.

**Fix.** It leaves them out too, and so says `in 2 zones, too few to lose one`. The drain isn't refused, since the manual gives it as the way to give up a zone.

**Test.** `StatusCommandTest`.
