# With one of a log's three disks away, restarting a second makes its partitions wait

Status: a limit of the fault model.

The authors of the log knew of it, and `SecondRestartIT` shows the wait with real processes.

**The cause.** A restarted bookie can't prove that its disk wasn't rolled back. If two restarted bookies lack an entry and the third is silent, the entry
was either never acknowledged, or saved on the silent one and on one that has gone back. The two cases look the same, and in the second only one disk is bad.

**What was considered.** A mark of a clean stop is on the disk, so a snapshot has one too. A count of starts in the store misses a rollback within one run.
A process that stops cleanly could record its last entries in the store, but that helps neither a crash nor a full restart, in which the store may be gone
first. A ledger that leaves out an evicted bookie would be safe, but costs [what the design says](../distrusting-bookies.md#the-price). None was built.

**The test.** `BadDiskTest.twoCleanlyRestartedBookies…` is expected to fail. `closingWaitsWhileOnlyARolledBack…` beside it shows the case in which the wait saves records.

**How it was settled.** It is now [a stated limit](../../docs/concepts/guarantees.md#the-limits-of-the-fault-model). It is the loud price of surviving an old disk. The test now asserts the wait, and that the log is closed whole once the third bookie is back.

**What was mended later.** The wait now takes a third disk whose node the table still had as live. Once that node is evicted, logs make it [a standby](../standby-copies.md), and `SecondRestartIT` asserts that the cluster serves without it.
