# A late commit can raise an offset once the group's record of changes is full

Status: fixed.

**Found by** the design of [ordering at the owner](../ordering-at-the-owner.md), which names it.

**How it shows.** A commit of a non-member is held up, and its client commits a lower offset over a younger connection. If 128 other connections then commit to the group, the held one is stored.

**Cause.** A full record forgets which partitions a connection has committed. `LateRule` then refuses only what would lower an offset, or follows a rewind.

**Fix.** The doubt now refuses. That alone would fail every commit of a job with over 128 tasks, since each connection meets its own forgotten entry. So the coordinator remembers, in memory, over which connection each offset was last committed
(`LastCommitters`), and serves a connection that has had its partitions to itself. Nothing new is stored.

**Cost.** In such a group, a commit is refused once, and its connection closed, when it takes a partition over from another connection. Through a gateway that also happens once after the group has changed its owner. Such an offset takes about 100 bytes more of the heap.

**Tests.** `LateGroupChangesTest.anOvertakenCommitRaisesNoOffsetOnceTheRecordIsFull`, and the one after it.
