# A stock ZooKeeper could hide a ledger's new bookies from its closer

Status: fixed.

**Found by** [the project's own reasoning](../own-members-only.md#bookkeepers-metadata).

**How it showed.** A test with real bookies fails a ledger's bookies in turn, and then puts the ledger's first metadata back, marked as in recovery. That is what a closer reads at a server with
[an uncommitted write](uncommitted-write-returns.md). The log was closed after 12 of its 23 acknowledged entries. The test writes that value itself, and doesn't bring a real ZooKeeper to keep it.

**Cause.** BookKeeper's client replaced failed bookies within a ledger, and only BookKeeper's metadata said so.

**Fix.** A ledger keeps its bookies. When one fails, the writer recovers the ledger, and records its end in Cleave's own store before it writes to the next. So no later write to the metadata decides where acknowledged entries went.
Refusing a stock ZooKeeper would have ended the engine for everybody who shares a BookKeeper cluster.

**Cost.** After a bookie's failure, appends wait for a recovery and two writes to Cleave's store, and for that store if it is away. This wasn't timed.

**What is left.** Auto-recovery still records its copies in that metadata, and a stock server with an old disk can forget whole ledgers.

**Test.** `HiddenMetadataTest`.
