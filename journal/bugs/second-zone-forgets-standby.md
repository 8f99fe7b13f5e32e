# A log that began with two zones down needed both of them

Status: known issue.

**Found by** independent testing.

**How it showed.** Two zones were evicted, and the third one's nodes were restarted in turn. When one zone returned, partitions stayed unserved until the other did too.

**Cause.** Only a ledger with exactly one evicted node got a [standby](../standby-copies.md). The new logs' first ledgers had two, so their closers had to hear from both.

**Tried and undone.** In a12bc6ec and 5a322209 every evicted node of a new ledger became a standby, and counted again once its bookie stored entries. That mended this bug,
but 10 of about 3,500 seeds of `LogSimulationTest`, such as seed 29, then never ended their failovers.

**Tests.** `ZoneSimulationTest.logsThatBegan…` is marked as expected to fail.
