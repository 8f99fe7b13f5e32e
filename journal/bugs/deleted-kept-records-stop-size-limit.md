# Deleted records of a kept topic keep the size limit off

Status: open.

**Found by** independent testing.

**How it showed.** The status said that long-lived topics held 50 MiB when they held 2 MB, and the limit was not applied.

**Cause.** `Topic.keptBytes` counts the whole archive until the start has passed all of it.

**Fix.** None has been tried. It should count only the part from the start on.

**Test.** `KeptBytesTest.deletedRecordsDoNotCount` is marked as expected to fail.
