# After a move, Sarama's admin client can't describe or list groups

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** A directly connected `ClusterAdmin` of Sarama 1.22 repeated a call every 5 s after a group's move. Its offsets came as -1, with `NOT_COORDINATOR` only in each partition's block, and its description was refused.
After five refusals the node closed the connection, and every later call failed with `broken pipe`. So did every list of groups, once [one had been refused](sarama-list-short-after-move.md).

**Cause.** That client keeps its first coordinator, and a connection that the other end has closed.

**Fix.** A node [fetches the offsets from the group's owner](rdkafka-admin-crashes-after-move.md) for version 1 of OffsetFetch too, which is Sarama's. If it can't, it refuses as before. In the tester's script the offsets are now read throughout.

**Cost.** A round trip between two nodes for each such fetch.

**The second fix** came with [the new lists of groups](../listing-groups.md). A node has any group described by its owner, and no move fails a list.

**Test.** `FormerCoordinatorIT.theNodeThatAGroupHasLeftStillGivesItsOffsets` fails without either fix.
