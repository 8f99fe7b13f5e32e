# Ledgers don't age on a node that never runs for three minutes

Status: open.

It was known by reasoning, and a test of retention's schedule confirms it.

**The cause.** Retention believes no date. A ledger ages only by the time between two passes of one process, and those come one and three minutes after its start.

**The fix.** None. Earlier passes would only lower the limit, and would add to the store's work during a full restart. Counting time that no process has watched could delete records early.

**The test.** `PassScheduleTest.aProcessThatRunsForTwoMinutesMakesTwoPasses` is expected to fail.

**What was run.** Only that test. The slow growth of a node's heap that [the same soak](../retention.md) showed wasn't looked for again.

Known issue: while a node is restarted more often than every three minutes, the records whose expiry it looks after don't grow older, and so stay on disk
longer than the retention says. Nothing is lost. Stop the restarts, or stop that node so that another takes over its share.
