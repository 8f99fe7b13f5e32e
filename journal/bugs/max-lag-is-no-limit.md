# `max.compaction.lag.ms` was overruled by the topic's size

Status: partly fixed.

**Found by** independent testing.

**How it showed.** In a topic of 8 MB with a lag of 5 s, a deleted value could still be read after a minute.

**Cause.** Each pass copied the whole partition, so timed ones waited a minute for each megabyte. Each change of owner began that wait again.

**Fix.** A timed pass copies only the blocks that it changes, and that setting no longer has the wait. A new owner makes such a pass early.

**Test.** `RewriteScopeTest`, and `ErasureSimulationTest` for such passes under faults.

**Cost.** Each pass still reads the whole partition, so it waits a second for each 16 MB. Catalogues grow until the next round.

Simply removing the wait would let a few small appends fill the disks with copies. Scattered changes still could, so `PassBudget` brings the wait back on a node whose passes write over 256 KB/s, and the node logs that. The setting is then missed.
