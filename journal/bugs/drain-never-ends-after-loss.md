# After an accepted loss, a node that had a lost ledger couldn't be drained

Status: fixed.

**Found by** independent testing.

**How it showed.** `cleave node drain --wait` said that the node held copies of three ledgers, of which its new disk had nothing.

**Cause.** A chain lists a copy until three others are sound, and a lost ledger never gets those.

**Fix.** A drain doesn't count a copy that was given up. That alone would have made things worse, since a read knows an entry to be lost only when all of its nodes have denied it. So reads don't wait for such a node either.

**Test.** `GivenUpDisksTest.aNodeWhoseCopyWasGivenUp…`.

**What is left.** The status still reports lost ledgers until they expire, as the runbook says. A node that really holds a part of one still can't be drained until then.
