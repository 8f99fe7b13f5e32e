# After an old backup was restored, kept topics stayed unreadable and nothing expired

Status: fixed.

**Found by** independent testing, with `lab/episodes.sh kept 1 16 keep,rewrite,calm,lossy-restore`.

**How it showed.** The backup led to ledgers that had been reclaimed since. A topic that isn't compacted should then go on without those records, and the status should name a compacted one.
Instead their reads kept failing, no round of expiry ended, and the status said that repair was restoring 22 ledgers which had no copy.

**Cause.** A rewrite passed over an entry only if its chain said that it had expired, or if its disks had been given up. A restored chain still lists the ledger, and can't drop it until that very rewrite is done.

**Fix.** A read now fails for good if the ledger began before the restore, every node that may hold it says that it lacks the entry, and no holder has another disk.
Rewrites and feeds take that as a loss. A replay doesn't, since it would empty whole topics, so that still takes `cleave node accept-loss`.

**The first fix could lose records.** It asked only the nodes of the restored table, so a ledger that had moved to nodes added since was written off if none of those had joined yet. Three more decisions had that flaw:
a read after `cleave node accept-loss` asked only running nodes, an open ledger was closed without the added ones, and it was closed at the end of a lagging copy if the two whole ones had been given away.

Now each process records the nodes that it knows in `last-settings`, and keeps those that haven't joined since the restore. Before anything is given up, `UnheardNodes` asks each bookie whom it remembers.
A node gives a copy only to one that it knows, so that reaches every holder. Carrying the lost members into the epoch's first commit was considered, but a witness that starts late would then go unheard.

**The first fix also left a way to stop expiry,** which the episode `grown-restore` found. A rewrite that needed a lost node of a topic's index to see what lies in the cut failed for ever. It now goes through the whole tail instead.

**On stock BookKeeper** the original bug was still there. Its metadata isn't restored and says where every ledger is, so the second can't happen. A ledger from before the restore
that it doesn't list now counts as reclaimed, once the instance id has shown that it is the right BookKeeper. The command above passed with its cluster changed to that engine.
A first try had no verdict, because the audit stopped looking for advice before the status gave any.

**What can't be decided.** If every node that knew the holders has lost its disk, nothing tells such a ledger from an expired one. The restore says so beforehand.

**Test.** `ReclaimedLedgerTest`, `OlderChainTest`, `SettingsFileTest`, `BookKeeperLogsTest`, `LostRecordsTest`, and the command above, which failed before.
