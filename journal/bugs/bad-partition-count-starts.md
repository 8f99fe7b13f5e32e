# A number of partitions that no ring can have didn't stop the start

Status: fixed.

**Found by** independent testing.

**How it showed.** With `cluster.partitions` at 0 or 100000, the coordinator failed and took the lease again every second.

**Cause.** Only an invariant of the table knew the range.

**Fix.** The configuration is refused when it is read. So is a lease, a node's timeout or a split's deadline of no time.

**Test.** `ConfigTest`.
