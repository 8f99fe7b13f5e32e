# After an accepted loss, a topic went back to an earlier tenure of the same node

Status: fixed. No release had it by default.

**Found by** `LossSimulationTest.aLossOrARestoreWhileOwnersRewrite…`, in 1 of 100 seeds.

**How it showed.** A partition went from one node to another and back, and the entries in which it came back were lost. Fourteen whole records of the other node's log were hidden, and their offsets used again.

**Cause.** The topics were found in the other log. But the damaged log's replay began before its first tenure, whose continuation took them as its base and then overwrote them.

**Fix.** A continuation takes only the items that are no newer than what its writer had read. The rest wait for the lost entries.

**Test.** `ReplayBasesTest`.
