# A split was aborted while its source was returning from a full restart

Status: fixed.

**Found by** `kestrel-one-machine.yaml` on b97a09d1.

**How it showed.** Every promise held, but the split was aborted 36 s after the last process had restarted, and 3 s before its source got the partition back. The longest wait was 246 s. Compilers ran beside it.

**Cause.** The source was among the 100 nodes that were cut off from the store. They were evicted, and joined again 20 s later. A restart of several machines stops a split's deadline for a grace,
but only a node that replaced a live incarnation counted as restarted. The starved lease holder then took 32 s to close their logs.

**Fix.** A node that joins while its evicted incarnation awaits its failover counts as restarted, and the grace isn't cut short until that failover is done. The bounds in the guarantees are unchanged.
Counting each step of the failover as the split's progress would have given more room, but would have lengthened those bounds.

**Tests.** `SplitLifeTest.machinesThatReturnAfterTheirEviction…`, which fails without the fix, and `thatGraceEndsEvenIfTheirLogsStayUnreadable`.
