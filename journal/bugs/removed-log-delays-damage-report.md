# The removal of a log delayed a node's reports of other damage by a second

Status: fixed.

**Found by** `PackSimulationTest`, in one of 1,000 new seeds (920791).

**How it showed.** The status called a ledger whole although its node had had a round to report a damaged copy. Nothing was lost.

**Cause.** A log's chain was removed between the reporter's read and its write. That failure ended the whole round, so the remaining ledgers waited for the next.

**Fix.** `DamageReporter` goes on to the next ledger. The seed then passed.
