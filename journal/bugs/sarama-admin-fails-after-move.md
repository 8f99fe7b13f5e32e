# After a move, Sarama's admin client can't describe or list groups

Status: partly fixed.

**Found by** an independent tester of the clients.

**How it showed.** A directly connected `ClusterAdmin` of Sarama 1.22 repeated a call every 5 s after a group's move. Its offsets came as -1, with `NOT_COORDINATOR` only in each partition's block, and its description was refused.
After five refusals the node closed the connection, and every later call failed with `broken pipe`. So did every list of groups, once [one had been refused](sarama-list-short-after-move.md).

**Cause.** That client keeps its first coordinator, and a connection that the other end has closed.

**Fix.** A node [fetches the offsets from the group's owner](rdkafka-admin-crashes-after-move.md) for version 1 of OffsetFetch too, which is Sarama's. If it can't, it refuses as before. In the tester's script the offsets are now read throughout.

**Cost.** A round trip between two nodes for each such fetch.

**Why the rest is open.** Descriptions could be relayed in the same way, and a list could wait until it is whole. Neither was tried, because the bug was found late and each failure is reported to the caller.

**Test.** `FormerCoordinatorIT.theNodeThatAGroupHasLeftStillGivesItsOffsets` fails without the fix, and its assertion about a description is expected to fail.

Known issue: Sarama's directly connected admin client never looks for a group's coordinator a second time, and doesn't open every closed connection again. After a group has moved, it can't
describe that group, and a list of groups within 5 s of any move fails. Its later calls may then fail too. Nothing is changed or lost. Make a new admin client after any error, or
connect it through a gateway.
