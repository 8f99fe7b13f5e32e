# After an old backup was restored, kept topics stayed unreadable and nothing expired

Status: fixed.

**Found by** independent testing, with `lab/episodes.sh kept 1 16 keep,rewrite,calm,lossy-restore`.

**How it showed.** The backup led to ledgers that had been reclaimed since. A topic that isn't compacted should then go on without those records, and the status should name a compacted one.
Instead their reads kept failing, no round of expiry ended, and the status said that repair was restoring 22 ledgers which had no copy.

**Cause.** A rewrite passed over an entry only if its chain said that it had expired, or if its disks had been given up. A restored chain still lists the ledger, and can't drop it until that very rewrite is done.

**Fix.** A read now fails for good if the ledger began before the restore and every node says that it lacks the entry. No node that isn't drained may be away, and no holder may have another disk.
Rewrites and feeds take that as a loss. A replay doesn't, since it would empty whole topics, so that still takes `cleave node accept-loss`.

**What is left.** A ledger whose three copies all moved to nodes that were added after the backup is written off if none of those is running. The engine for stock BookKeeper wasn't changed or tried.

**Test.** `ReclaimedLedgerTest`, `LostRecordsTest`, and the command above, which failed before.
