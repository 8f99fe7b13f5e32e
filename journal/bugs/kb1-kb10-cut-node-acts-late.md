# A node that had been cut off finished old changes

Status: fixed.

**Found by** an independent tester of clients' histories. A node was cut off for a few seconds, and every call of a Java admin client succeeded through a gateway. Then an old `retention.ms` came back and hid all records, or a deleted topic existed again.

**The cause.** The node went on trying for 10 s after its client had hung up and it had been evicted. Its orders named nothing that an owner could compare with later ones.

**The fix.** A creation or an edit first gets a ticket from the owner. The node then checks that its client still waits, and the owner judges the ticket as it stores the change. Owners refuse the changes of an evicted node. [Late requests](../../docs/internals/late-requests.md) has the whole design.

**What it costs.** A creation takes one more round trip and log write. Edited topics store a ticket for each edited setting. After an eviction, a change on an older connection is refused once.

**The test.** `LateCopiesTest`, `LateChangeIT`, and the old copies in `PartitionSimulationTest` and `TopicSettingsSimulationTest`. The tester's script showed nothing after the fix, with and without the trigger.
