# Nodes that are cut off together go on acknowledging after an accepted loss

Status: partly fixed.

Found by the project's own reasoning, and listed as a known limit. `cleave table accept-loss` or a restore gives up ledgers that the store doesn't
know. A node that hears nothing of that goes on writing to such a ledger.

**The cause.** Appends don't need the store, by design.

**What holds.** A node exits as soon as it hears of the new epoch, from the store or from a peer, and a restarted bookie refuses the writer of every
earlier ledger. So a node that is cut off alone acknowledges nothing more once two of its three bookies have heard.

**The fix.** None is possible for a writer that is cut off together with two of its bookies and its clients. They see exactly what they see while the
store is merely away, when appends are promised to go on. A lease would trust a clock, and would end that promise.

**The cost.** None.

**The test.** `GivenUpWriterTest.itGoesOnWhile…` is expected to fail. `nothingIsAcknowledgedOnce…` passes.

**What was run.** Only those tests.

**How it was fixed.** The writer can't be stopped, but the command can. `cleave table accept-loss` and `restore --accept-loss` now refuse until each node answers through the store, is seen to be stopped, or is declared stopped with `--stopped`.
A writer that was passed over all the same reports what it acknowledged once it is back. [The design](../witnesses-of-a-loss.md) says what is left, and the guarantees state that as a limit.
`SilentNodesRefusalTest` has the refusals, `GivenUpWriterTest` the report, and `CutOffNodesIT` both with real processes.

**The gap after the answer.** A review noted that a node could be cut off just after it had answered. So `table accept-loss` now bars the store and calls a second time. A node answers that call only once its thread has stopped for good. Its process exits [once the epoch has begun](accept-loss-stops-its-own-store.md).
The first call still changes nothing, so a refusal there costs no node. A refusal at the second leaves the cluster stopped until the command is repeated. `SilentNodesRefusalTest.aNodeThatIsCutOff…` and `aNodeAnswersItsDismissal…` show both halves.

A node that is wrongly declared stopped, or whose firewall rejects connections, can't be told from a stopped one: the command receives the same bytes. Trusting no refused connection would only have every operator declare every node.

**A clock that is set forward.** Such a node's report was missing if its slow clock was corrected before it compared its note. A monotonic clock wouldn't outlast a reboot, so from level 6 on the note also has the store's time, counted on from the last reading (`StoreClock`).
It costs each node one write to the store in half an hour. `GivenUpWriterTest.itReportsThoughItsClockHasBeenSet…` shows it.

**Still open.** The loss itself, after a wrong declaration, for the reason above. `GivenUpWriterTest.aWriterThatWasWronglyDeclared…` is marked as expected to fail.
