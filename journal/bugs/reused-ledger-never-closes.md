# A ledger whose number was used again could never be closed

Status: fixed.

**Found by** independent testing.

**How it showed.** After an accepted loss on BookKeeper, a node was killed in its first ledger. Its log was never closed, and rebalancing stopped.

**Cause.** BookKeeper's counter went back with the store. The bookies still held the lost history's ledger of that number, under another key, and refused to fence it.

**Fix.** In any epoch but the first, each client numbers its ledgers itself, from a random start above 2^61. Asking the bookies whether a number is free was rejected, since one that is away can't say.

**Test.** `BookKeeperLogsTest.aNewEpochUsesNoNumberAgainThatBookKeepersCounterHasForgotten`, which also has the bookies collect garbage.

**Cost and limits.** It was run only with BookKeeper's default ledger manager. It doesn't free a log that is stuck already.
