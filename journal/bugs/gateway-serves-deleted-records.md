# A gateway served records after their deletion was confirmed

Status: fixed.

**Found by** two independent testers, one of clients' histories and one of the gateway.

**How it showed.** A reader of topics with several owners got records for up to 5 s after DeleteRecords was confirmed, and a deleted topic's record in place of the new topic's.

**Cause.** The first owner's answer ended a fetch. The gateway kept the other owners' records and errors, and served them to the next fetch without asking again.

**Fix.** A result is served only to the fetch that was open when its poll was sent. An answer that comes too late marks its owner as having news. The next fetch asks that owner again and waits for it, so that the quickest owner can't starve the others.
If the results don't all fit, the topics that have waited longest go first.

**Cost.** Records that come between two fetches are read twice. A fetch waits for the slowest owner that is known to have records, and a stalled one holds up one fetch for 300 ms plus twice the time that its last answer took. Throughput wasn't measured.

**Test.** `FetchRouterTest`. It failed before the fix and passes with it. Both testers' scripts no longer show the bug, with or without their triggers.
