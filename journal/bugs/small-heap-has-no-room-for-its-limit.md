# A node with a heap of 64 MiB ran out of memory below its limit on topics

Status: fixed.

**Found by** a full build at a load of 220, in which `FaultReportsIT` waited in vain for its small node to become nearly full. That node had been evicted as silent, and died while a partition of 23,677 topics was copied back to it.

**Cause.** Topics could take half of any heap. But an empty node has 22.7 MB of live objects, and 43.6 MB at 82% of that limit, and ZGC needs room beside them. The first guess, that the evicted incarnation's topics stayed in memory, was wrong:
a histogram after the rejoin had none.

**Fix.** `TopicMemory.ofHeap` leaves 48 MiB for the rest, which changes only heaps under 96 MiB.

**Test.** `small-heap-rejoins` in [the patch of independent checks](../patches/independent-checks.patch) ran out of memory in both runs before the fix, and not in one run with it. `FaultReportsIT` is unchanged.
