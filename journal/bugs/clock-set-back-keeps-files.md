# After the clock was set back, files of expired records weren't deleted

Status: fixed.

An independent tester gave the lead. On separate processes, with a retention of 20 s, five files whose dates lay a year ahead were all still there after over two minutes.

**The cause.** A file went only once its modification time was older than the retention. Under a size limit, that time still had to be in the past.

**The fix.** A file is also old enough once the process has seen it unchanged for that long, by the clock that never jumps. Under a size limit an emptied file therefore goes at once.

**The cost.** None. That count begins again at a restart, so such a file can stay for one retention after the last start, unless a size limit is set or its date says enough before then.

**The test.** `EntryStoreTest.aFileGrowsOld…` fails without the fix.

**What was run.** The same case, in which all five files now go. The files' dates were set forward, and the machine's clock wasn't changed.
