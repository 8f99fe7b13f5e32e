# A gateway's held change that nobody repeated acts after a restart of all nodes

Status: open.

Known issue: An edit or a deletion of records that is held up on its way to a gateway, and that its client never repeats, can act even if all nodes have restarted meanwhile, and can then hide acknowledged records. Commit 5ad369d refused it in that case. Repeat a change that timed out from the same client until it is answered.

**Found by** independent testing of [the record at the owner](../ordering-at-the-owner.md), which caused it. All 13 kinds of such changes acted, and none at 5ad369d.

**Cause.** The old design forgot every repeat when all nodes were down, so it refused edits and deletions of records on each older connection to a gateway, and promised that. The record survives, so the refusal went, and with it
[an error for every healthy client](admin-refused-after-failover.md). What is left is [a change that nobody repeated](late-request-without-a-trace.md), which can act at any other time too.

**Why it is open.** Nothing now knows that all nodes have been down. The table doesn't tell that from a rolling restart, which must cost a client nothing, and a gateway has no lasting connection to every node.
A mark that each node passes on to the next that joins would tell, as the old design's horizon did. There was no time to test one.

**Test.** `LateTopicChangesTest.aRestartOfAllNodesStopsAGatewaysChangeThatNobodyRepeated` is expected to fail.
