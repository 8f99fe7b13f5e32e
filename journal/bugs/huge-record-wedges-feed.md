# A record of nearly 16 MiB and a failover stopped a feed

Status: fixed.

**Found by** independent testing.

**How it showed.** The feed's partition got nothing more, also after restarts.

**Cause.** The copy's added headers took it past what may be inflated, and the heir tried to parse it for ever.

**Fix.** Such a record gets a notice. An heir logs and passes over a stored batch that can't be parsed.

**Test.** `KafkaFeedBatchTest.noCopyInflatesBeyondWhatTheFeedsNextOwnerCanRead`.

**Cost.** None.
