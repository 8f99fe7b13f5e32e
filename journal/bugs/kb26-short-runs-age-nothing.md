# Ledgers don't age on a node that never runs for three minutes

Status: settled.

It was known by reasoning, and a test of retention's schedule confirms it.

**The cause.** Retention believes no date. A ledger ages only by the time between two passes of one process, and those come one and three minutes after its start.

**The fix.** The next live node by id now also ages and expires a node's share of past logs. Two keepers never count a time twice.

**What is left.** If both keep restarting, nobody watches time pass. Earlier passes would only lower the limit, and counting unwatched time could delete records early.

**The cost.** The chain of each past log is written twice as often.

**The tests.** `RetentionTest.theLogsOfANodeThatKeepsRestarting…` failed before the fix. `PassScheduleTest.aProcessMakesItsSecondPassAfterThreeMinutes` shows the rest.
The slow growth of a node's heap that [the same soak](../retention.md) showed wasn't looked for again.

**How it was settled.** It is deliberate, and errs on the safe side. So it is [documented as behaviour](../../docs/operating/routine.md#changing-the-retention), and the test asserts it.

**Looked at again.** A process can vouch only for the time of its own monotonic clock, and that doesn't survive a restart. So all time between runs could be counted only by a date, and a store whose clock jumps forward looks exactly like a long stop.
No fix can therefore count it and also never delete early. What could be gained is the runs themselves that are shorter than three minutes, by passes during each start's failover. That wasn't built.
