# `cleave topic undelete` refused a long-lived topic whose records were still on disk

Status: fixed.

**Found by** independent testing.

**How it showed.** An emptied topic that was then given `retention.ms=-1` got 0 of 20 records back.

**Cause.** A kept topic's index may lead into logs that have been reclaimed below its start, so the command refused all kept topics.

**Fix.** The topic drops its empty archive and is secured anew, which moves its start past whatever has gone.

**Test.** `RewriteScopeTest.aKeptTopicThatAMisreadLimitEmptied…`.

**Cost.** None.

A topic with live records in its archive is still refused. If a round moved those, the older hidden ones were in the same cut. If a pass did, the hidden ones could bring deleted keys back.
