# After a restore, a topic came back empty if its former owner had made 1,024 more hand-overs

Status: fixed.

Found by the project's own reasoning, and listed as a known limit. A unit test showed it; it wasn't played on real processes.

**The cause.** A checkpoint repeats only the last 1,024 hand-overs, and the heir looked no further.

**The fix.** If that list is full, and doesn't reach back to the beginning of the tenure, the heir replays the log up to its oldest item, whose
checkpoint has the 1,024 before, and so on. The other half of the known limit, an expired checkpoint, was only read: a restored chain keeps all from
the checkpoint of the backup's time on, so if the disks have deleted that, the partition waits and isn't emptied.

**The cost.** One more replay for every 1,024 hand-overs, only in a new epoch. If those entries have been deleted since the backup, the partition
waits.

**The test.** `RangeRewinderTest.findsATopicThatWasGivenAwayBefore…`.

**What was run.** That test, and the simulations of rollbacks.
