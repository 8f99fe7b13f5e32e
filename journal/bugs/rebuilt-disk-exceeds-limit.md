# A rebuilt disk could hold twice the size limit

Status: fixed.

**Found by** reading the code.

**How it showed.** After [the oldest records had gone](size-limit-after-disk-replacement.md), no file of the disk was empty.

**Cause.** Repair puts old and young entries into the same files, and a file is freed only when all of its entries have gone.

**Fix.** When several files are a quarter unused, and that keeps the disk an eighth over the limit, `FilePacker` stores their other entries again and deletes them.

**Test.** `SizeLimitTest.aRebuiltDiskWhoseFilesMix…`.

**Cost.** It copies up to three bytes for each that it frees, and uses one file's worth of the reserve.

This was first rejected for spoiling the order of arrival. But the limit already dates entries that came late by their ledgers and by their writer's later entries, so only files of ended ledgers are packed.
