# A node never noticed that the file it was writing had been cut short

Status: fixed.

An independent tester of the storage found it. Two nodes vouched for such files even after a restart, and replacing the third disk lost all 144
records.

**The cause.** The next write went to its old position and left a hole, so the file was long enough again, and was recorded as checked when it was
finished.

**The fix.** `FileAppender` notes the file's size and modification time after each sync, and compares them before the next write, once a second, and
when the file is finished. A file that differs is finished and read through. For a cut that falls within a write, the size is checked before each
block write, and the file's first entry is read back every second. Another program's overwrite that falls within one of the node's own writes is still
left to a reader or the scrub.

**The cost.** Three or four more `stat` calls for each sync, and one small read a second. We haven't measured that.

**The tests.** `FileCheckerTest.aFileThatWasCutShortIsNotTrustedThough…` and `FileCheckerTest.aQuietStore…`. The tester's script passes on real
processes, with and without its control.
