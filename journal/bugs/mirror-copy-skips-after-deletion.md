# A copy that was deleted during `cleave mirror copy` lacked its beginning for good

Status: fixed.

**Found by** independent testing of the command, before it was released.

**How it showed.** The copy lacked 291 and 243 of 1,000 records in two runs, and the next run copied nothing.

**Cause.** The command's producer created the topic again, and the command then noted the source's ends as copied. A note named the original's id, but not the copy's.

**Fix.** A note names both ids, so it never counts for a later copy. A run whose copy has changed meanwhile says so and fails. Comparing the ids only after the transfer would have left the bug to a run that is killed.

**Test.** `MirrorCommandsIT.progressThatIsNotedAfterACopysDeletion…`.

**Cost.** The records that reached the new copy in the failed run are there twice, the first time ahead of their place. A note is 23 bytes longer, so the group has room for fewer partitions.
