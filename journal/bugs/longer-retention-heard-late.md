# An owner that hears late of a longer retention trims by the old one

Status: fixed.

**Found by** `ReclaimSimulationTest`, while [rounds](../rounds.md) were built. While the reclaim age is below the retention, owners apply the retention themselves, by their own copy of the table.

**The first fix** was a margin: owners trimmed only while they were in touch with the lease holder, and 5 s late. An owner that kept getting old answers to its heartbeats still deleted records.

**Fix.** The retention is lengthened only once [every owner has pledged](../polling-owners.md) not to trim by it until it has seen the commit. The margin is gone. `RetentionChangeTest` shows it.
