# An ordinary large batch ended a node that had a large group

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** A group had 31,744 offsets and 1,900 members with usual ids. After 15 batches of 760 KB to another topic, its node exited with "a log entry is too large".

**Cause.** A checkpoint's step shared its entry with up to 768 KiB of appends, which assumed that a group has 3 MiB at most. [Its records of changes](big-group-kills-every-node.md) came on top.

**Fix.** `OwnLog.end` goes by the bytes that were written, and moves a large record that doesn't fit into the next entry. Small records are never moved, since some must share an entry with their neighbours.

**Test.** `LimitsSimulationTest`, which makes checkpoints among batches of many sizes.

**Cost.** One more copy of such a record, and one more entry.
