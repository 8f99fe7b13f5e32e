# Two bad disks of an open ledger can end it early, and nothing notices

Status: a limit of the fault model.

The journal had reasoned it, and `UndetectableLossTest` now shows it: ten entries are confirmed by two bookies, both are rolled back, and the log is
closed without them.

**Why no fix is possible within the design.** No copy of those entries is left. Nor can the loss be noticed: the three disks, the store and the
processes are then exactly as they would be had those entries never been written and the bookies merely restarted. Refusing to close the log would
therefore refuse every full restart. Only a third durable witness of each acknowledgement would tell the two apart, which means waiting for three
disks, and so no appends while one machine is down. If the third bookie has the entries, they are kept, and the log waits for that bookie while it is
silent. `BadDiskTest.twoOldOrEmptyDisks…` shows that for two old disks, two empty ones, and one of each. It passed without any change.

A second reading of the argument found no gap. A witness outside the disks would have to learn of each acknowledgement before the client does, and the
store is the only candidate, for which appends must never wait.

A machine that is rolled back together with its memory is alike, by reasoning. Its bookie hasn't restarted, so it says with a good conscience that it
never had an entry. Together with a lagging bookie that ends the log, if the one with the entry is dead or slow. Waiting for all three would prevent
it, but then no log could be closed after a machine is lost.

**How it was settled.** It is now [a stated limit](../../docs/concepts/guarantees.md#the-limits-of-the-fault-model). The argument above shows that the loss can't be prevented, and that the closer can't know of it. It doesn't show that nobody knows: the writer does, and so does a true disk that comes back. Both now report it, as [the witnesses](../witnesses-of-a-loss.md) describes. `UndetectableLossTest` became `TwoBadDisksTest`, which asserts the early end and the reports.

**When the writer's own disk is one of the two.** That loss was still silent. From format level 6 on, a writer sends its note to two nodes on two other machines, which save it and compare it as it does (`NoteKeepers`). Any two machines that go back then leave a witness.
The lease holder alone wouldn't do, since its machine may be one of the two, and the store would get a synced write from every node each second.
It costs a busy node up to eight small messages a second, and one loss can make three reports. If only two machines are running, no third can know, and neither can it of the last fraction of a second.
`TwoBadDisksTest.anotherNodeReportsIt…` and `NoteSenderTest` show it.

**What stays silent.** With no third machine running, every byte that any server holds afterwards is from before those records, so no server can know. Refusing appends while a machine is down would break the promise to serve then.
`TwoBadDisksTest.aLossIsReportedThoughNoThirdMachine…` is marked as expected to fail.
