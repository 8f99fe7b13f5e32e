# A carrier acknowledged records that it had given up delivering

Status: fixed.

**Found by** independent testing.

**How it showed.** After a cut link, a short reclaim age and a failover, the last few acknowledged records never reached their member.

**Cause.** The heir read its undelivered batches only from the logs, took archived ones for expired, and counted those as delivered.

**Fix.** It reads through `OwedRecords`, which knows the archive. A batch that has really gone ends its producer's epoch, so no retry is confirmed.

**Test.** `FamilySimulationTest`, which failed for this in most of its failing seeds.

**Cost.** A producer whose batch has gone gets an error for its other unanswered batches too.
