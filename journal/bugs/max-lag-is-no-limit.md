# `max.compaction.lag.ms` was overruled by the topic's size

Status: partly fixed.

**Found by** independent testing.

**How it showed.** In a topic of 8 MB with a lag of 5 s, a deleted value could still be read after a minute.

**Cause.** Each pass copied the whole partition, so timed ones waited a minute for each megabyte. Each change of owner began that wait again.

**Fix.** A timed pass copies only the blocks that it changes, and that setting no longer has the wait. A new owner makes such a pass early.

**Test.** `RewriteScopeTest`, and `ErasureSimulationTest` for such passes under faults.

**Cost.** Each pass still reads the whole partition, so it waits a second for each 16 MB. Catalogues grow until the next round.

Simply removing the wait would let a few small appends fill the disks with copies. Scattered changes still could, so `PassBudget` brings the wait back on a node whose passes write too much.

That budget was 256 KB/s however large the disks were, and only the node's log said when it ran out. It now grows with the disk's spare room and with a shorter reclaim age, and the status reports a miss.
A terabyte that is half full, with a reclaim age of a day, allows a burst of 27 GiB and as much again each day. `PassBudgetTest` checks that, and that passes leave half of the spare room.

**A pass began only when the lag had passed,** so it always ended late, by up to two passes. The wait also began only after `min.compaction.lag.ms`, so the two lags added up.
A pass now begins early by three times the last one's duration, and the shortest lag counts as a part of the longest. What a pass may remove hasn't changed, so nothing goes early.

With a lag of 60 s, a simulated pass with slow reads ended after 77 s, and one with a shortest lag of 20 s after 81 s. Both cases in `SlowRewriteTest` failed before, and now end in time.
It costs more passes where they take a good part of the lag, or where the two lags are close. The least wait and the budget still bound them. A pass that is much slower than the last can still be late.

**What is left,** and what was considered for it. None of these was built.

| option | why not |
| --- | --- |
| No budget until a disk is nearly full | The copies stay for the reclaim age, and take the room that was planned for appends. Under a size limit they push other topics' records out. |
| Slowing the topic's producers down | At 64 KiB for each changed key, a working program would be left with four records a second. |
| Listing the replaced records in the catalogue, and leaving them out on each read | It would end the copying. But every fetch of such a block would have to decompress and compress it again, on threads that serve all clients. |
| An index of keys, so that a pass needn't read the partition | It takes memory or writes for every key of every topic. Without it, the second for each 16 MB stays. |
