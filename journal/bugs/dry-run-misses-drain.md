# During a drain, the size limit's dry run said that nothing would go

Status: fixed.

**Found by** an independent tester of the core.

**How it showed.** Two of five nodes were being drained, and the dry run of a limit said that about 0 B would go. Repair then took the other three over that limit, and 1,140 of 6,000 records went.

**Cause.** The dry run went by what the disks held at that moment. Of the copies that repair had yet to make, it knew only those for a replaced disk.

**Fix.** It also gives no estimate while a ledger has a copy on a drained node, or a copy that is known to lack entries. It says that most records may go.

**What it costs.** An operator gets no estimate until repair is done, and none at all while a full disk keeps repair from finishing.

**Tests.** Two tests of `SizeDryRunTest`, about a drain and about a copy that lacks entries, fail without the fix.

**What was run.** The tester's script, once. The dry run gave the warning, and records then went as before.
