# Old records that expired before a new feed had copied them got no notice

Status: fixed.

**Found by** independent testing.

**How it showed.** A stalled new feed lacked 41 of 50 records, and said nothing.

**Cause.** Every gap among records that were older than the feed was taken to be older than the feed too.

**Fix.** `Enrolment` finds each member's start as the feed is declared. Every later gap gets a notice.

**Test.** `FeedScenariosTest.oldRecordsThatExpireAfterTheDeclarationGetANotice`.

**Cost.** A second sweep. A failover in the middle of it may give a notice for records that had expired earlier.
