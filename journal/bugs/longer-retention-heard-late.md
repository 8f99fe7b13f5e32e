# An owner that hears late of a longer retention trims by the old one

Status: partly fixed.

Known issue: While the reclaim age is shorter than the retention, an owner that hears of a longer retention over 5 s late can still delete records as they reach the old one. Lengthen the retention at least a minute before the records that you need would expire.

**Found by** `ReclaimSimulationTest`, while [rounds](../rounds.md) were built.

**Fix.** Owners hear of the change with their next heartbeat, trim only while they are in touch with the lease holder, and trim 5 s late.

**Why the rest is open.** That is a margin of time, and not a fence. The change should be confirmed only once owners of the whole ring have reported it. No test shows what is left.
