# A node forgot how far behind a feed was

Status: fixed.

**Found by** independent testing.

**How it showed.** After a change to any family, appends were taken again though nothing had been copied.

**Cause.** The backlog was counted only as appends came.

**Fix.** A member that joins a queue brings an estimate of its unfed bytes.

**Test.** `FeedBacklogTest.aNewOwnerCountsTheBacklogThatItFinds`.

**Cost.** A feed that is declared again far behind holds appends back until it has caught up.
