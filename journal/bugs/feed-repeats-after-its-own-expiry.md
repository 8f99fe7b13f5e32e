# A feed repeated records whose copies expired before their receipts arrived

Status: fixed.

**Found by** reading the code, while fixing [a like bug](feed-repeats-after-reclaiming.md).

**How it showed.** A feed's owner stored an offer, couldn't reach the member's owner until that copy had expired, and failed. Its heir stored the same records again.

**Cause.** The heir learns how far members have got from the feed's own records beyond its cursor, and plain expiry asks no topic.

**Fix.** `StalledFeeds` has a feed's partition kept once its cursor has been behind for an eighth of the reclaim age, or a minute under a size limit. It lapses when the cursor has caught up. Storing the members' offsets with the cursor could take tens of megabytes.

**Test.** `FeedScenariosTest.aFeedRepeatsNothingThoughItsOwnCopyExpired…`.

**Cost.** Such a stall turns the gate on for good.

The wait isn't stored, so a new owner waits three minutes at most. The fix comes too late only if no owner lasts that long throughout the stall, or if a size limit takes records within a minute. The heir then logs that records may repeat.
