# A paced split seemed to stand still

Status: fixed.

**Found by** `lab/upgrade.sh dd0c27e 2` on commit 80a350a, which failed with `SPLIT_OVERDUE`. All 689,670 acknowledged records were read back. The table's count of a paced split didn't rise for 69 s, and the split then completed.

**Cause.** The split was at work all the time, as the nodes' logs show.

| time | what happened |
| --- | --- |
| 0 s | The intent was committed. Destinations of the new build then counted about 62 topics a second for each child. |
| 71 s | The destination was killed, on the way back to dd0c27e. A node of that commit took its place, and the source and the lease holder ran it too. |
| 71 to 140 s | The source logged chunks of four topics from the start of both ranges, and none came over 0.1 s after the last. They add up to 4,284 and 4,296 topics. |
| 140 s | The count rose again. |
| 160 s | A node of the new build took the destination's place, and the count rose 0.26 s later. |

A destination of dd0c27e takes up the copy that its predecessor wrote to its log. Later builds write none before the cutover, so it began again, at the pace. The table keeps a count until a report passes it, and the checker went by the table alone.
The lease holder goes by the reports, so it didn't abort the split. No change to this version can alter what those three nodes did.

**This version could show the same** in another way, which reading found. A pace waits for as many topics as the intent counted, but the count stopped at those that still existed. So it stood still for as long as the deleted ones' share took.
Now a destination that has caught up reports what the pace has let through. After a new destination or a new source, the count already went on within 2 s.
It still doesn't rise while a new destination reads the range again, which the pace doesn't hold back. The checker gives that no extra time.

**The check** was wrong for this one history, and `RepeatedCopies` mends it.

| option | verdict |
| --- | --- |
| Count a new destination as progress. | The 69 s would still fail, and a split that only changed destinations would pass. |
| Go by the lease holder's own `stalledMs`. | The checker would trust the code that it checks. |
| Go by the source's log lines. | A copy that began again for ever would pass. |
| **Leave out the time that the pace demands for the kept count.** | Chosen. It applies only to a destination of dd0c27e after a later build's count, and ends with a higher count or another destination. The copy can't be quicker than that, so 45 s of standing still fail as before. |

The run's table history wasn't kept, so the new check couldn't judge that very run. The same seed passed on commit 730f4694e, but its history depends on timing, and may not have had this case.

**Tests.** `PacedProgressTest`, whose case with deleted topics failed before the fix, and `RepeatedCopiesTest`, which tries a second on either side of each bound.
