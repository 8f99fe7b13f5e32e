# `cleave topic undelete` refuses a long-lived topic whose records are still on disk

Status: open.

**Found by** independent testing of a fix.

**How it showed.** An emptied topic that was then given `retention.ms=-1` got 0 of 20 records back, and all 20 once its retention was a day.

**Cause.** A kept topic's index may lead into logs that have been reclaimed below its start, so the command refuses all kept topics.

**Fix.** None yet. The message and the steps no longer say that the records have gone.

**Tests.** None yet.
