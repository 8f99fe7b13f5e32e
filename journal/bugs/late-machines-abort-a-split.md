# A split was aborted while its source was returning from a full restart

Status: fixed.

**Found by** `kestrel-one-machine.yaml` on b97a09d1.

**How it showed.** Every promise held, but the split was aborted 36 s after the last process had restarted, and 3 s before its source got the partition back. The longest wait was 246 s. Compilers ran beside it.

**Cause.** The source was among the 100 nodes that were cut off from the store. They were evicted, and joined again 20 s later. A restart of several machines stops a split's deadline for a grace,
but only a node that replaced a live incarnation counted as restarted. The starved lease holder then took 32 s to close their logs.

**Fix.** A node that joins while its evicted incarnation awaits its failover counts as restarted, and the grace isn't cut short until that failover is done. The bounds in the guarantees are unchanged.
Counting each step of the failover as the split's progress would have given more room, but would have lengthened those bounds.

**Tests.** `SplitLifeTest.machinesThatReturnAfterTheirEviction…`, which fails without the fix, and `thatGraceEndsEvenIfTheirLogsStayUnreadable`.

**It showed again,** on 12b429ec with that fix. Launching 400 processes took 107 s, so the grace reached its limit of 60 s while nodes were still joining, and those who joined in the rest that follows got none.
The source was evicted with 106 others, their logs took up to 24 s to close, and the split was aborted 0.1 s after the heir had adopted its partition.

**Second fix.** The first one patched the grace, which also holds evictions back and must end. So the deadline now has a pause of its own, `DeadlinePause`. After a restart that has outlasted the longest grace, it stands still until
the evicted nodes' partitions have heirs. The pause has a grace's limit and rest, so the largest bound is still 210 s. Owing the late nodes one more grace was considered, but gave only 10 s, and would have delayed failovers.

**That broke a promise.** After a restart of about a minute, a split that couldn't go on took the whole 210 s to be aborted, although no machine restarted any more. So did one that began afterwards, while any evicted node's log stayed unreadable.
The guarantees were first rewritten to allow that. They are now as they were.

**Third fix.** Each restart of several machines earns each open split one grace, which its own progress cancels. The pause for the failovers spends only what a split has earned and not yet had, so 12 s for each restart holds again.
It also ends 30 s after the last node has joined. These are the seconds until a stuck split is aborted, on scripted nodes. The first column is the present code with dd0c27e's rule, by which the deadline follows the grace.

| restarts | dd0c27e's rule | second fix | now | promised |
| --- | ---: | ---: | ---: | ---: |
| 7, 9 s apart | 90 | 207 | 100 | 114 |
| 8, 8 s apart | 90 | 207 | 106 | 126 |
| 30, 1 s apart | 69 | 69 | 69 | 90 |
| 65, 1 s apart | 90 | 207 | 114 | 125 |
| 125, 1 s apart | 142 | 207 | 164 | 185 |

A restart that is spread over a minute never counted as one, which would be 42 s. No split could outlive it then.

**Cost.** After such a restart, a stuck split is aborted 10 to 24 s later than by dd0c27e's rule. A split whose source's failover takes over 30 s from the last join, and then the rest of its deadline, is aborted.
The run below came before the third fix, and wasn't repeated.

**Its tests.** `SplitLifeTest.aSplitOutlivesTheFailoversThatFollowALongRestart`, which fails without the fix, and `itStillEndsInTimeIfThoseFailoversNeverDo`.
`eachOfSomeRestartsAdds…`, `itEndsWithinAMinute…` and `aLongRestartGivesNoTime…` fail without the third.

**The run after it.** On 1326875, alone on its machine, the split was done 33 s after the restart, against 35 s at 3aceeb6. The source's machine was again evicted when the grace ran out.
The restart itself took 141 s against 118 s, and the longest wait was 182 s against 160 s. Each is one run, and they were on different machines, so nobody knows whether the restart has become slower.
