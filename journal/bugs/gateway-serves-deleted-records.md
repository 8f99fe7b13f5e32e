# A gateway served records after their deletion was confirmed

Status: fixed.

**Found by** two independent testers, one of clients' histories and one of the gateway.

**How it showed.** A reader of topics with several owners got records for up to 5 s after DeleteRecords was confirmed, and a deleted topic's record in place of the new topic's.

**Cause.** The first owner's answer ended a fetch. The gateway kept the other owners' records and errors, and served them to the next fetch without asking again.

**Fix.** A result is served only to the fetch that was open when its poll was sent. Records that come too late are held. The next fetch sends their owner a poll without records (the tag 10027), and serves them if that gives no error and the same life of the topic (the tag 10028).
It waits for that check, so that the quickest owner can't starve the others.
If the results don't all fit, the topics that have waited longest go first.

**Cost.** Records that come between two fetches cost one more round trip to their owner, for which the fetch waits. A stalled owner holds up one fetch for 300 ms plus twice the time that its last check took. Throughput wasn't measured.

**Test.** `FetchRouterTest`. It failed before the fix and passes with it. Both testers' scripts no longer show the bug, with or without their triggers.
