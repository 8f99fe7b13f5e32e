# A fork that was refused took over the original's ensemble after its next election

Status: fixed.

Found by an independent tester of the store. A forked coordinator named the original's three stock ZooKeeper members by another address, and was refused. The original was stopped and ZooKeeper's
leader restarted. The fork then gave the store to the new cluster, and the original didn't serve again.

**The cause.** A fork knows the original's store by its addresses, or else by the nodes that vouch for it in its present run. Every election begins a new run. The fork forgot its refusal,
and on an ensemble it gave running nodes no time to vouch again.

**The fix.** The fork gives the nodes 5 s on every kind of store. Once it has heard one, it keeps those addresses in the file `fork-refused` in its `data.dir`, and never takes a store there (`ForkGuard`).

An embedded store is now told apart without any node. `cleave fork` gives each member of a copy a store id that follows from the new cluster's, so the coordinator asks the members, and refuses
in the same way if one serves under another id.

**What stays open.** With a ZooKeeper of your own, a coordinator that never heard one of the original's nodes has nothing to go by. Nodes that are paused or cut off from the store aren't heard either, as a tester has shown. A store that has elected since they stopped holds just what a copy of it would. Counting the witnesses
of earlier runs would refuse every true copy, since a snapshot holds those too. The list of servers that an ensemble keeps wouldn't do either: a standalone server has none, and a true copy
in another network may have the same.

**The cost.** Every fork takes 5 s longer. If refused addresses are later given to a true copy, an operator has to delete the file while the process is stopped.

**The test.** `ForkGuardTest`. Its cases of the lasting refusal, of the wait and of the embedded store fail without the fix, and `anOriginalThatIsDown…` is expected to fail.

**What was run.** The tester's script passes, and so do the two forks in `RollbackIT`. On separate processes, a fork took a stopped original's embedded store under other names before the members were asked, and is refused now.

**How it ended.** [Every store is now Cleave's own](../own-members-only.md), and a fork goes on only if the member that it has reached says, in that very session, that it was forked for the new cluster.
Silence no longer counts as consent, so the wait of 5 s and the file `fork-refused` are gone. `ForkGuardTest.anOriginalThatIsDown…` now passes, behind a forwarded port at which nothing else answers.
