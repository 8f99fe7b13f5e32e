# After an outage of over 20 s, a gateway stored a plain producer's later batches first

Status: fixed.

**Found by** independent testing.

**How it showed.** All nodes were down for 25 s. Records of default librdkafka producers were then stored up to 1,000 places ahead of earlier ones. A shorter outage did it too, if it crowded the gateway's memory.

**Cause.** The gateway gave up the waiting batches, and then read later ones from the socket and kept those. [It stopped a connection](gateway-reorders-in-failover.md) only when a batch's fate was in doubt.

**Fix.** It does so whenever a batch without sequence numbers gets an error that producers retry, such as a full disk's. Only a missing topic and a corrupt batch are excepted.

**Cost.** The producer reconnects, and sends its waiting batches for other partitions again.

**Test.** `PlainOrderTest.norAheadOfOneThatWasGivenUpBeforeAnyAttempt`.
