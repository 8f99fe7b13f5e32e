# With a zone down, one hung disk had healthy nodes evicted

Status: fixed.

**Found by** independent testing.

**How it showed.** After a zone had been down for a few ledgers, writers waited 12.8 s before they left a hung disk. They were evicted after 2.5 s, and their logs couldn't be closed. 21 of 30 topics took no append.

**Cause.** Every ledger names a dead bookie on purpose while a zone is down. `RollPolicy` took its silence for overload, so each roll doubled the writer's patience, and the calm that resets it never came.

**Fix.** A bookie that the table has as down, or that has rejoined since the ledger began, counts as no trouble. While a ledger has no spare, doubling also stops at 0.8 s.

**Cost.** With a zone down and one slow disk, a writer may begin ledgers more often. If all its bookies are slow, it still waits four times as long as the best takes.

**Tests.** `ZoneDownRollsTest.ordinaryRolls…` and `diskAfterDisk…`. The tester's script then evicted only the hung node, and all 30 topics were served.
