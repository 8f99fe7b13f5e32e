# A feed repeats records whose copies expired before their receipts arrived

Status: open.

**Found by** reading the code, while fixing [a like bug](feed-repeats-after-reclaiming.md).

**How it shows.** A feed's owner stores an offer, and can't reach the member's owner until that copy has expired from the feed. Then it fails. Its heir stores the same records again, so a consumer that had read them gets them twice.

**Cause.** The heir learns how far members have got from the feed's own records beyond its cursor, and those have gone. A kept feed holds them, but plain expiry asks no topic.

**What would fix it.** Storing the members' offsets with the cursor, which can be tens of megabytes, or keeping a feed while its cursor is behind, which turns on the gate for the whole cluster. Neither was built.

**Test.** `FeedScenariosTest.aFeedRepeatsNothingThoughItsOwnCopyExpiredBeforeItsReceiptArrived` is marked as expected to fail.
