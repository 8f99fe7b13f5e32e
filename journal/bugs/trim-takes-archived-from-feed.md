# A trim took archived records from a feed

Status: fixed.

**Found by** independent testing.

**How it showed.** DeleteRecords on a long-lived member left a gap of thousands of records in a feed that was catching up, without a notice.

**Cause.** The trim dropped the archive's segments, and gaps among old records got no notice.

**Fix.** A kept topic keeps its records from `Topic.heldFrom`, which is its fed offset or cursor while that is before its start. Clients still see the start.

**Test.** `FamilySimulationTest`, which admits no notice for a kept member.

**Cost.** Deleted records stay on disk until the feed has them, or its family is removed.
