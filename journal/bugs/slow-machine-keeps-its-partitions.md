# A machine that is slow but still heard keeps its partitions

Status: fixed.

**Found by** the developers, in [a run of 400 nodes](../runs-at-scale.md). Two hosts lost over half of their cores to others, and the worst wait was 13.6 s. That cause is inferred.

**Cause.** Only silence and a stalled log made the lease holder act.

**A first attempt** drained any machine whose heartbeats had come late ten times in a row. But a hot owner's heartbeats are late too. When the lateness followed one partition, the rule chased it round the cluster:
it moved 46 times in five minutes, and took everything else on each machine along, in 2,234 commits.

**A second attempt,** `SlowMachines`, empties a machine after 30 s of lateness, unless its partitions may be the cause. It leaves one with over twice the others' load alone. If the lateness follows the partitions that it moved, both machines are excused.
Excusing only the second didn't suffice: the rebalancer gave the partition back, and it moved seven times in 15 minutes. It now moves twice at most.
A failover or a drain that is under way gets the slow machine back, since it may need that memory. It must also be [far later than the others](crowded-machines-emptied-in-turn.md).

**Tests.** `MachineHealthTest`, for a slow machine, a partition that slows each owner down, and the excuses.

**Cost.** A machine that is slow only under load is emptied and filled again, at intervals that double up to about an hour. A new lease holder starts afresh.

That left a machine that is both slow and hot, and one whose heartbeats are on time.

**Fix.** [The policy](../shedding-load.md) goes by the waits that nodes measure, and tells slow from hot by the CPU that the owner really uses. `EmptiedMachines` took the place of `SlowMachines`, and kept its excuses.
`SheddingTest` and `MachineHealthTest.soDoesOneThatIsAlsoHot` test that.
