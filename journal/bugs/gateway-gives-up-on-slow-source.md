# A move from a slow node made producers behind a gateway or a home store records twice

Status: fixed.

**Found by** `HomeNodeIT` on a crowded machine. Soon after a move, and without any fault, kafkajs stored a send twice. The former owner had been suspected for its silence just then. The cause was found by reading, and then shown in a unit test.

**Cause.** A batch without sequence numbers can't be sent again, so when its partition gets another owner, the gateway waits for the former one's answer. It gave up after 300 ms of silence, which is right for a failover.
But partitions are also moved from nodes that are merely slow, and the policy does so for that very reason. The producer was then told that the outcome is unknown, and repeated the batch or failed it.

**Fix.** The gateway gives up early only on a node that has been evicted. A node that still has a route hasn't, and a ring update now also names the live nodes that have none.

**Cost.** If a former owner owns nothing and freezes, its eviction changes no ring. Such a batch then waits until the gateway closes that connection, which is after 4.8 s.

**Test.** `AppendRouterTest.butNotForASlowOneThatHasGivenItsPartitionAway`.
