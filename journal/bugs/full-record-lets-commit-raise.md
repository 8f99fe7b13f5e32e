# A late commit can raise an offset once the group's record of changes is full

Status: open.

**Found by** the design of [ordering at the owner](../ordering-at-the-owner.md), which names it.

**How it shows.** A commit of a non-member is held up, and its client commits a lower offset over a younger connection. If 128 other connections then commit to the group, the held one is stored.

**Cause.** A full record forgets which partitions a connection has committed. `LateRule` then refuses only what would lower an offset, or follows a rewind.

**Why it is open.** No fix was built. Refusing on every such doubt would, by the code, make a job with over 128 committing tasks fail its commits all the time, since each connection would meet its own forgotten entry.
An exact fix stores each offset's last connection with it.

**Tests.** `LateGroupChangesTest.anOvertakenCommitRaisesNoOffsetOnceTheRecordIsFull` is expected to fail.

Known issue: When over 128 connections commit to one group without being its members, a commit that the network has held up can raise an offset over its client's later one.
