# On stock BookKeeper, one rolled-back bookie dropped acknowledged appends

Status: a limit of the fault model.

The authors of the BookKeeper engine knew of it, and a test asserted the loss: ten acknowledged entries were closed as none.

**The cause.** BookKeeper's recovery ends a ledger at the first entry that two bookies lack. A rolled-back bookie and a lagging one can both lack an
entry that the third holds.

**The fix.** Before a recovery, `LastEntries` asks the bookies for their newest entries, and copies the unconfirmed ones to those that lack them. It
needs answers from all three bookies, or from two that haven't restarted since the ledger was created. `BookieRestarts` tells that from the order in
which ZooKeeper created the bookie's registration and the ledger's metadata.

That left auto-recovery, which closes a ledger by itself just when Cleave is waiting for a lost bookie. Nothing in a ledger's metadata can forbid it.
So Cleave no longer believes an end that it hasn't checked (`LedgerEnd`). A new ledger has the label `cleave.unchecked`. The first attempt to recover it
notes its bookies there, since auto-recovery may replace the silent one. Once they have answered, one write removes the label and, if the ledger was closed
too early, moves its end. Ledgers of earlier builds have no label, and are treated as before.

**The cost.** A failover takes a few more round trips to the bookies, and two more writes to their ZooKeeper, which we haven't timed. If one bookie of an
open ledger is silent and another has restarted, its log now waits, as with the built-in engine, even if auto-recovery has closed it. So after a full
restart all three are needed, where two used to do. A ledger whose end was moved keeps its old length in bytes in BookKeeper's metadata.

**Two more holes** were then shown with separate processes, and closed by the `WriterNote`. A writer lists its bookies in the label `cleave.written`, by a write that
succeeds only while the ledger is open, and counts nothing as durable that this note doesn't cover.

- Auto-recovery replaced the silent bookie before Cleave's first attempt, so nothing said who it had been. The writer renews its note whenever BookKeeper's client has
  changed its bookies, and a failover that finds the ledger closed asks those in the note.
- A restored bookie forgot a fence, and confirmed a replaced owner's append together with a bookie that the fence had never reached. A restart means a new connection,
  so the writer also renews its note after each of those, and thereby finds the ledger closed. BookKeeper tells of connections only through its statistics, which
  `BookieConnections` listens to.

**What those cost.** A new ledger takes one more write to BookKeeper's ZooKeeper, and up to 200 ms more if a bookie is silent. After a bookie has been replaced or
connected to again, appends wait for one more such write, and so for that ZooKeeper if it is away. If a bookie of an open ledger has restarted and another is gone, a
failover now waits for an empty stand-in even if auto-recovery has replaced the lost one. A writer that is still alive doesn't wait, since it knows what it acknowledged.

**What is left.** A bookie that auto-recovery has replaced deletes its copy, by default a day after it has started again. If Cleave is stopped all that time, no copy of
the last entries remains, and no process of Cleave's could have prevented it.

**The tests.** In `BookKeeperLogsTest`, `aRolledBackDisk…`, `theOnlyCopy…`, `ifBookKeeperItselfCloses…`, `aFailoverWaitsOn…`, `nothingIsLostIf…`, `theWritersNote…` and
`aReplacedWriter…` failed without their fixes, and `exception_ifTheReplacedBookie…` is expected to fail. They run unmodified bookies in the test's process.

**What was run.** Both holes were played with stock ZooKeeper, bookies and auto-recovery as separate processes. Before the note, the first lost 202 of 883 acknowledged
records, and the second lost the one record that the replaced owner acknowledged. With it neither lost any, and the replaced owner acknowledged nothing.

**How it was settled.** It is now [a stated limit](../../docs/operating/bookkeeper.md#limits). The writer's own disk is none of the bookies, so its note outlives the stop, and the node reports the early end ([the witnesses](../witnesses-of-a-loss.md)). The test now asserts that end and the report. The documents say to turn auto-recovery off while Cleave is stopped.
