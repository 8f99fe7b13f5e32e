# A group within its limits ended every node, also after a full restart

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** 1,760 static members joined one group, each with an instance id of 254 characters, most of three bytes. At the next checkpoint its node exited with "a log entry is too large", and so did each heir.

**Cause.** Joins and commits were admitted by the size of members and offsets. A checkpoint also wrote the records of changes, and each member's record repeated its id.

**Fix.** A group measures what it has written. If that is over `RingItem.MAX_BODY_BYTES`, it writes its records again, abridged: under a hash of each id, and with two detailed entries for each member.
Those always fit. It needs no format level, so a cluster that was wrecked starts again. A hand-over's destination encodes an oversized chunk from an earlier build anew. [The design](../bounding-what-is-logged.md) has the options.

**Test.** `LimitsSimulationTest`, and `OversizedGroupTest`, which also checks that each member's late commit stays late.

**Cost.** After such a group's failover, a member that has used over two connections may have one commit refused, which clients repeat. An earlier build that inherits an abridged group doesn't find its members' records,
and so wouldn't notice their late commits. That takes a group of over 3.67 MiB, which ends that build as soon as it meets a large batch in a checkpoint.

**Wrong guesses.** Short keys alone looked enough. But 2,000 members with six entries each take 900 KB without any key.
