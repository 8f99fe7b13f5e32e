# Moving the store lost BookKeeper's metadata

Status: fixed.

**Found by** independent testing.

**How it showed.** With that metadata in Cleave's store, a backup was called complete, the store was emptied, and the restore succeeded. None of 1,872 records could be read.

**Cause.** A backup holds only what lies under `store.root`, and neither command looked at `bookkeeper.metadata.uri`.

**Fix.** The stopped cluster's backup is refused, before anything is marked, until `--store-stays` says that the store is kept. A restore refuses a store that should have the metadata and lacks it. Copying the metadata was rejected: other applications may be changing it, and bookies delete the ledgers that an older copy doesn't list.

**Test.** `BackupTest.aStoreThatHoldsBookKeepersMetadataIsNeitherGivenUpNorReplacedByAnEmptyOne`.

**Cost and limits.** Such a backup needs the option. Cleave can't move that metadata, and losing the whole store still loses the records.
