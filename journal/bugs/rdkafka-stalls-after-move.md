# After a move of its group, a librdkafka consumer never read the partitions that it was given

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** A directly connected consumer asked for its offsets at the node that its group had just left. It reported `Not coordinator` once, and read nothing in the minute that followed. A member kept its partitions meanwhile.

**Cause.** After `NOT_COORDINATOR` or `COORDINATOR_NOT_AVAILABLE`, librdkafka looks for the coordinator but doesn't repeat an OffsetFetch. That is its issue 5586. On Kafka it takes a failure, but in Cleave any split or move does it.

**Fix.** A node never gives librdkafka those errors for an OffsetFetch. It [fetches the offsets from the group's owner](rdkafka-admin-crashes-after-move.md), and closes the connection if it can't.
A first fix kept the error and added `UNSTABLE_OFFSET_COMMIT` to each partition. That cured the consumer, but not the admin client.
A gateway passed `NOT_COORDINATOR` on after 20 s of refusals. It now closes librdkafka's connection instead, which that survives. The gateway's case was found by reading, and has no test.

**Cost.** See the other file. Only librdkafka 2.0.2 was run.

**Test.** `FormerCoordinatorIT.theNodeThatAGroupHasLeftStillGivesItsOffsets`, which fails without the fix. In the tester's script both consumers stalled before it, and read all records after it.
