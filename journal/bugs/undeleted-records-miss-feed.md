# Records that `cleave topic undelete` gave back never reached the feed

Status: fixed.

**Found by** independent testing.

**How it showed.** The member had 25 records and its feed 5, without a notice.

**Cause.** A feed begins at each member's start, and the command moved the start back behind it.

**Fix.** The command refuses a member whose feed is younger than its records. The manual says how to declare the feed anew.

**Test.** `FeedScenariosTest.aMemberIsNotUndeletedBehindItsFeed`.

**Cost.** Such a feed has to be made again.

Copying the records late would break the feed's order, and a late notice would make an heir take the member's offset for a lower one.
