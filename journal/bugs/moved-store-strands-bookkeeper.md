# Moving the store lost BookKeeper's metadata

Status: partly fixed.

**Found by** independent testing.

**How it showed.** With that metadata in Cleave's store, a backup was called complete, the store was emptied, and the restore succeeded. None of 1,872 records could be read.

**Cause.** A backup holds only what lies under `store.root`, and neither command looked at `bookkeeper.metadata.uri`.

**Fix.** Every backup of such a store is refused, before anything is marked, until `--store-stays` says that the store is kept. At first only a stopped cluster's was, and a running one's claimed that a restore would lose only what came after it. A restore refuses a store that should have the metadata and lacks it. Copying the metadata was rejected: other applications may be changing it, and bookies delete the ledgers that an older copy doesn't list.

**Test.** `BackupTest.aStoreThatHoldsBookKeepersMetadataIsNeitherGivenUpNorReplacedByAnEmptyOne`, and `BookKeeperIT` for the running cluster's command.

**Cost and limits.** Such a backup needs the option, so an existing job fails until it has that. Cleave can't move that metadata, and losing the whole store still loses the records.

**Still open.** A backup that was taken with `--store-stays` can't be restored if the store is lost all the same. `BackupTest.aBackupCanBeRestoredAfterTheLoss…` is marked as expected to fail.

**The attempt.** The smallest design is to copy BookKeeper's persistent znodes with the backup, and to create them again while the bookies are stopped. That keeps the instance id and the bookies' cookies.
[Four tests](../patches/copied-bookkeeper-metadata.patch) did so on three stock bookies, and three failed.

| between the copy and its return | outcome |
| --- | --- |
| An open ledger gets more entries. | The bookies start, and the log is closed with all 20 entries readable. |
| An open ledger expires. | **The log is closed as empty, with no error.** The bookies deny its entries, and the metadata says that it exists. |
| An ended ledger expires. | Reads fail with `no good copy came from …`. That isn't a failure which an accepted loss ends. |
| Another application makes a ledger. | Its next one gets the same id, and **reads the earlier one's entry**. The counter went back with the copy. |

Only the current metadata tells Cleave that a ledger has expired, and only it keeps ids unique. So an older copy turns a clear refusal into wrong answers.
A safe restore would have to start the bookies, ask all of them about every ledger, drop the ones that none has, and move the counter beyond every id on their disks, before any client connects and before they collect the ledgers that the copy lacks.
That is a recovery tool for BookKeeper, and it needs a new format of backup. BookKeeper's shell can dump and restore one ledger's metadata, which is the same older copy; that wasn't run.

**Why the set-up isn't refused.** A ZooKeeper of BookKeeper's own loses records by one server's old disk, which takes less than the loss of Cleave's whole store. The manual gives both risks.
