# A group that was moved by the documented steps skipped records

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** A group moved from Kafka never got 40 of the first 80 records, which were all those in the partitions that had been empty.

**Cause.** MirrorMaker translates an offset only where it has copied a record. A consumer without an offset begins at the end, and the writers were quicker than its join.

**Fix.** `cleave mirror offsets` gives each group the start of every partition of its topics in which it has no offset, and both pages have that step.

A node could have answered with the start for any partition that a group lacks in a topic that it reads. That was rejected: it would invent commits for groups that were never moved, and can't know of a topic that was wholly empty.
The script that showed the bug follows the old steps, so it needs the new one added.

**Tests.** `SecondSiteIT`, which takes its settings from the page.
