# `cleave topic consume` into a slow pipe failed at the first move

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** It exited with 4 although the cluster had paused for only a moment.

**Cause.** The time for which it was blocked on its output counted towards the timeout.

**Fix.** The timeout counts from the end of the last write.

**Tests.** It has no test of its own.
