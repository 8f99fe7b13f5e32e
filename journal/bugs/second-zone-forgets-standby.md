# A log that began with two zones down needed both of them

Status: fixed.

**Found by** independent testing.

**How it showed.** Two zones were evicted, and the third one's nodes were restarted in turn. When one zone returned, partitions stayed unserved until the other did too.

**Cause.** Only a ledger with exactly one evicted node got a [standby](../standby-copies.md). The new logs' first ledgers had two, so their closers had to hear from both.

**Fix.** Every evicted node of a new ledger is a standby. With two, nothing becomes durable, so the ledger can be closed at any point. One whose bookie turns out to store entries counts again at once, in the next ledger.

**Tests.** `ZoneSimulationTest.logsThatBegan…` failed for 8 seeds of 8. `ZoneDownRollsTest.ofTwoEvictedNodes…` has the bookie that works.

**Cost.** A log that begins on two evicted nodes whose bookies work needs one more ledger before its first entry.
