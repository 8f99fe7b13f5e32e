# Whole records just before lost ones couldn't be fetched

Status: fixed.

**Found by** independent testing, after an accepted loss of three disks.

**How it showed.** A fetch of 1 MiB got a storage error for up to 249 records that still had a copy, also after a restart. A second run showed it in two topics.

**Cause.** A read looks up all the index nodes that its size may need. If a later one was lost with nothing left below it, the whole lookup failed. A read onto the heap also dropped the batches that it had when it met a lost one.

**Fix.** Both stop short of what can't be read, unless that has expired. The read that begins there gets the error. It costs nothing.

**A wrong guess.** Three smaller scripts, with one topic and 20 to 300 lost records, didn't show it. Only the tester's probe with 56 topics did.

**Test.** `TopicStartTest.aReadOfAnySize…`. The probe passes.
