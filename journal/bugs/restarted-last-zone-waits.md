# If the last zone restarts too, its logs wait for the zone that failed second

Status: open.

**Found by** work on [logs that began with two zones down](second-zone-forgets-standby.md).

**How it shows.** Zone A is lost and evicted, then zone B is lost, and then zone C's nodes restart. When A returns, the logs that were open at B's loss stay unserved until B is back as well. Nothing is lost.
A's return is enough if C's nodes have kept running, and B's is enough either way.

**Cause.** Those logs' records were acknowledged by B and C, while A was [a standby](../standby-copies.md). So A knows nothing of their ends, B is silent, and a restarted bookie [can't say that it never had an entry](../distrusting-bookies.md).

**Why no safe fix is possible.** A and C have the same disks in these two histories, and nobody else can be asked.

1. The log has ten entries. B fails, and C restarts.
2. The log has ten entries, and C's disk is copied. B and C acknowledge ten more. B fails, and C restarts from the copy.

The second has one machine's old disk, which Cleave promises to survive, and its last ten entries still lie in B. Ending the log at ten would lose them, and give their offsets out again.

| remedy | why it fails |
| --- | --- |
| Believe a bookie that has stopped cleanly. | A copy of a stopped node's disk has that mark too. |
| Use the notes that other nodes keep of a writer's last entry. | They lie in B and C as well, and are up to a second behind. |
| Record the ends in the store at a clean stop. | A store in the same three zones has no quorum by then, and it helps no kill. |
| Have a third place confirm each entry while A is down. | With three zones there is none. |

**Tests.** `TwoLostZonesTest` plays both histories on real bookies. `itIsEnoughIfTheLastHasRestarted` is the first, and is expected to fail. `aLastZoneThatRestartsFromASnapshot…` is the second, in which the wait saves ten entries.
