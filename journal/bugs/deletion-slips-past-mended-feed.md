# A waiting deletion destroyed unfed records while a lost partition of the feed was made anew

Status: fixed.

**Found by** independent testing.

**How it showed.** After an accepted loss, 99 records of a deleted member never reached the feed.

**Cause.** Any missing partition was taken for the deletion of the whole feed.

**Fix.** The feeder asks partition 0, and goes on waiting unless that is missing too.

**Test.** `FeedScenariosTest.aDeletionWaitsForAFeedsPartitionThatIsOnlyMissing`.

**Cost.** One more round trip when a feed is deleted.
