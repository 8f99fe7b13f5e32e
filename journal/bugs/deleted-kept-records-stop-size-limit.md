# Deleted records of a kept topic kept the size limit off

Status: fixed.

**Found by** independent testing.

**How it showed.** The status said that long-lived topics held 50 MiB when they held 2 MB, and the limit was not applied.

**Cause.** The whole archive counted until the start had passed all of it.

**Fix.** `SizeChecks` measures the deleted part from the archive's lists. A guess from the offsets would be far out for records of uneven sizes.

**Test.** `KeptBytesTest.deletedRecordsDoNotCount`.

**Cost.** A few reads whenever such a topic's start moves, and at each new owner.
