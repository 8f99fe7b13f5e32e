# One missing receipt stopped every feed on a node

Status: fixed.

**Found by** independent testing of af9bb1b.

**How it showed.** The link between a feed's owner and one member's was cut while a receipt was under way. After 337,440 more records of reachable members that feed stopped, and so did another family's, until the cut ended.

**Cause.** The owner kept every span of every batch behind the one that lacked a receipt, and at 64 MiB put off all feeds' offers.

**Fix.** `FeedMemory` keeps one entry for each member, and drops a batch as soon as its own receipts are confirmed. A feed that still fills the memory, with about 400,000 different members, waits alone, since `HeapShares` has a reserve for the others.
The senders had the same mistake: a wide feed's stuck offers took all 32 MiB for offers. That has such a reserve too.

Forgetting the confirmed members out of order was rejected. An offer says what its sender knows by one offset, so a next owner would take one beyond the missing receipt to cover that too, and could store a repeat.

**Tests.** The three tests of feeds in `WaitingFamilyTest`.

**Cost.** The feed now runs on ahead of its cursor for as long as the cut lasts, and a next owner reads all of that back before it takes an offer. A node may hold 16 MiB more of offers.
