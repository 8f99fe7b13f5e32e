# Watching the cluster counted as load

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** With 2,000 idle groups and an open console, an idle cluster showed a load of 15,000, and the policy split an idle partition.

**Cause.** The lag monitor asked for each group's offsets with a client's request, which counts as 20.

**Fix.** It has a request of its own, which isn't metered. Its questions about ends, lists and rewrites were never metered. The policy also says `a load of` where it said `appends/s`.

**Tests.** `GroupSimulationTest.watchingAGroupIsNoLoad` and `GroupLagMonitorTest`.
