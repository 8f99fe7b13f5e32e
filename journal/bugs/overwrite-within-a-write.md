# An overwrite of the file being written is missed if it falls within one of the node's own writes

Status: a limit of the fault model.

It is what is left of [a file that was cut short unnoticed](current-file-cut-unnoticed.md).

**The cause.** A node tells another program's write by the file's modification time, which its own write changes too. A busy node is nearly always in a write.

**The fix.** Most of a write is its sync, so the node now also compares the time before and after that, unless the file's first sync changed it too. In a model of the node's calls, with direct
writes of 64 KiB on ext4, that noticed 261 of 300 overwrites by another process, where the old check noticed 6.

**What stays open.** An overwrite just before the node's own call, or in the same tick of the file system's clock, leaves the time that the node expects. The file system then says just what it would
without the overwrite, which is no different from a disk that rots. Only reading the file shows it. That is the scrub's work, and reading sooner would shorten the wait but not end it.

**The cost.** One more question to the file system for each sync.

**The test.** `FileAppenderTest.anotherProgramsWrite…` fails without the fix. `FileCheckerTest.anOverwriteThatFalls…` is expected to fail.

**What was run.** Those tests and the model. No overwrite was tried on a real node.

**How it was settled.** It is now [a stated limit](../../docs/concepts/guarantees.md#the-limits-of-the-fault-model). Each file is now read back once it is finished, at about 20 MiB/s ([the witnesses](../witnesses-of-a-loss.md)). What is left is the file that is still being written, and the older files of a node that writes faster than that for long or restarts. The test passes without its mark.
