# One OffsetDelete within its limit ended its node

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** A request of 1 MB named a group's 10,240 offsets with long names, and 240,000 missing partitions. The node exited with "a log entry is too large", and so did the next owner at each repeat.

**Cause.** A record of changes in memory kept 32,768 subjects at most, but the note in the log had one for every partition that the request named, even a missing one. It shared a log record with 2.5 MB of removals.

**Fix.** That of [the large commit](big-commit-kills-node.md). The removals take no more than the offsets did, so the record always fits.

**Test.** `LimitsSimulationTest`.

**Cost.** None.
