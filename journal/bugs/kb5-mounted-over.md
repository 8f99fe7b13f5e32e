# A bookie went on working for a moment after a volume was mounted over its folder

Status: fixed.

The journal had reasoned that a process goes on for about 50 ms, until `FolderGuard` notices. A test of a bookie's store showed what it could do
meanwhile. It acknowledged entries that went to the hidden file, and it deleted files on the other volume if expiry asked for that.

**The cause.** Files are created and deleted by name, and only the guard's thread compared the folder with the one that was opened.

**The fix.** The bookie looks for its file before every write, since [another fix](current-file-cut-unnoticed.md). It now also checks its folder
before it creates, reuses or deletes a file (`OwnFolder`), and stops if that is another. So it acknowledges only the write that was already under way.
A read finds no file or a wrong checksum, which the bookie reports as unknown and never as absent.

The process still lives for up to 50 ms. A store member can go on writing to its open log beneath the mount for that long. By reasoning, that is the
same as one member's old disk at the next start, which the store tolerates; we didn't test it.

**The cost.** One `stat` call for each file that is created or deleted, and one a second.

**The test.** `MountedOverTest`, which renames the folder instead of mounting over it.
