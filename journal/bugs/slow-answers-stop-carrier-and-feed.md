# Slow answers stopped carriers and feeds for good

Status: fixed.

**Found by** independent testing of af9bb1b.

**How it showed.** With 150 ms each way between the servers, plain appends went on, but nothing passed through a carrier or reached a feed.

**Cause.** `Courier` dropped every answer that took over 500 ms, and sent its errands again.

**Fix.** A late answer now lengthens the patience with that owner, up to fourfold each time and up to a minute. Doubling it at every timeout was rejected, since recovery from a lost message would then slow down too.

A review found a second fixed half second. A feed's owner refuses an offer that rests on older knowledge than that, so a slow node never got its records into a partition that a fast one kept busy.
`FeedMemory` now remembers for longer once the same offer has been too old twice.

**Tests.** `FeedScenariosTest.slowAnswersOnlyDelayTheFeed` and `aSlowOwnersRecordsReachAFeedThatAFastOneKeepsBusy`.
