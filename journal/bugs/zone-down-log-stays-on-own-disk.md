# With a zone down, a log stayed on its writer's own disk after a neighbour's pause

Status: fixed.

**Found by** independent testing.

**How it showed.** A node was paused for 3 s, and its neighbour in the zone was killed and restarted ten seconds later. 7 of 30 topics stayed unserved until the lost zone returned.

**Cause.** The neighbour's log had fled to its own disk, and shunned the paused bookie for 30 s. Its ledger then had one bookie down and one restarted.

**Fix.** The shun ends with the node's eviction. While a ledger has no spare, it also ends when the bookie stores a late entry, but only once in 30 s. With [a standby](../standby-copies.md), such a log can be closed after a restart anyway.

**A wrong guess.** The suggested fix was to charge more for the writer's own machine than for a shunned bookie. A writer would then go back to a hung disk at the very next tick.

**Cost.** A disk that is always late can stall a log twice in 30 s instead of once.

**Tests.** `ZoneDownRollsTest.theLogLeavesItsOwnDisk…` and `aNeighbourThatAnswersLate…`. The tester's script passes.
