# After an accepted loss, a node that had a lost ledger couldn't be drained

Status: fixed.

**Found by** independent testing.

**How it showed.** `cleave node drain --wait` said that the node held copies of three ledgers, of which its new disk had nothing.

**Cause.** A chain lists a copy until three others are sound, and a lost ledger never gets those.

**Fix.** A drain doesn't count a copy that was given up. That alone would have made things worse, since a read knows an entry to be lost only when all of its nodes have denied it. So reads don't wait for such a node either, [below level 6](absent-node-loses-last-copy.md).

**Test.** `GivenUpDisksTest.aNodeWhoseCopyWasGivenUp…`.

**The rest.** The status still reported lost ledgers until they expired, and a node that held a part of one couldn't be drained. Repair stopped at the first lost entry, so that part also kept its single copy.
From format level 6 on, repair [records the holes](../../docs/internals/losses.md#holes-in-a-ledger) in the chain and copies the rest. Storing a marker for each lost entry on the bookies was rejected, since an entry must have the same bytes everywhere.

Before an entry counts as lost, every live node is asked for it, since a copy that the chain has forgotten may be the last (`GivenUpDisksTest.aSurplusCopy…`).

A healthy status beside consumers that fail for good would have been worse than before. So readers of ordinary topics now pass records that were given up, as those of long-lived ones did. A Kafka consumer isn't told, since the protocol has no way that doesn't reset its position.

`GivenUpDisksTest.whatIsLeftOfALedger…`, `GivenUpDisksSimulationTest`, `TopicStartTest.readersAndSearches…` and `RecordReaderTest.aReaderOfAnOrdinaryTopic…` show it.
