# After a restore, one replaced disk kept ordinary topics from being read from their start

Status: open.

**Found by** independent testing, as a hole in [an earlier fix](expired-ledger-blocks-readers.md).

**How it showed.** Between a backup and its restore, ledgers expired and one disk was replaced. Asking for a topic's start then gave `KAFKA_STORAGE_ERROR`, and giving the disk up didn't help.

**One cause.** No ledger counts as expired while any of its disks has been replaced, since that may come back. Once it is given up, the ledger counts as lost instead.

**A failed attempt.** Commit a9bc04e0 made both take two replaced disks, as closing a log does. Its unit test passed, but the tester's script still couldn't read 20 of 48 topics, also after the disk was given up.
So there is a further cause, which wasn't found. The change was undone, since it lets readers skip records after two bad disks, and showed no certain gain.

**Test.** `ReclaimedLedgerTest.oneReplacedDisk…` is marked as expected to fail, for the known cause.
