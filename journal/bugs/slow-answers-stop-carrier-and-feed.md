# Slow answers stopped carriers and feeds for good

Status: fixed.

**Found by** independent testing of af9bb1b.

**How it showed.** With 150 ms each way between the servers, plain appends went on, but nothing passed through a carrier or reached a feed.

**Cause.** `Courier` dropped every answer that took over 500 ms, and sent its errands again.

**Fix.** A late answer now lengthens the patience with that owner, up to fourfold each time and up to a minute. Doubling it at every timeout was rejected, since recovery from a lost message would then slow down too.

**Tests.** `FeedScenariosTest.slowAnswersOnlyDelayTheFeed`.
