# Refused requests about missing groups filled a node's heap for a day

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** Each OffsetDelete named 32,768 partitions of another missing group. With a heap of 256 MB the node refused new topics after 250 of them, and ran out of memory after 890, also after its restart.

**Cause.** Each left a tombstone with 256 KB of subjects, and tombstones were limited only by their number.

**Fix.** A tombstone keeps 128 subjects at most, also one that is read from an earlier build's log. Wherever tombstones are limited by number, a large one counts once for each 2 KiB, and beyond that limit they keep few entries.
The same requests about small groups that exist filled the heap too, so those keep details only while there is room for new groups.

**Test.** Two cases of `GroupMemoryTest`, and `OversizedGroupTest`.

**Cost.** After a wide change to a missing or deleted group, the same client's older connections may be refused once.
