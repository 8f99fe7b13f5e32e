# On Java 25, a node with many topics collected garbage without rest

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** With 800,000 topics the collector used 0.6 to 0.9 cores, against none on Java 17.

**Cause.** `SoftHeapLimit` looked for ZGC's pool and collector by names that its generational form doesn't have, and so never raised the limit.

**Fix.** It adds up the pools and the collectors of both generations.

**Test.** The tester's case was played again on Java 25. The build has only Java 17, so none of its tests shows this.

**Cost.** None.
