# `cleave mirror check` can call a compacted topic's copy whole after the topic was made anew

Status: fixed.

**Found by** independent testing of a fix.

**How it showed.** The check succeeded while the copy lacked 200 of 220 records.

**Cause.** MirrorMaker's notes go by a topic's name. After the topic is made anew at either end it resumes at the old offset, and the check believed those notes.

**Fix.** The check also looks for each partition's first record in the copy.

A compacted copy may rightly lack that record, and must then have the first that nothing has replaced.

**Tests.** `SecondSiteIT`.
