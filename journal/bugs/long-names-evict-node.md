# One OffsetDelete with very long names had its node evicted

Status: fixed.

**Found by** an independent tester of the bounds on requests.

**How it showed.** A tenant named 16 topics of 32,000 characters that have one hash code, with 8,000 partitions each. The node was evicted for a second of silence. An OffsetFetch of such names held another tenant's queries for 6.5 s.

**Cause.** Neither request checked its names, so each partition's lookups compared whole names many times, partly on the node's thread.

**Fix.** Such a request loses its connection if its names that are too long for a topic, counted once for each partition, have over a million characters. A few such names are answered as before.

**Cost.** None for names that a topic can have.

**Test.** `CostlyRequestsTest.manyPartitionsOfAnOverlongNameNeverReachTheNode`, which fails without the fix. The request of the tester's script now has its connection closed.
