# A held deletion of records or commit acts although it was repeated over an older connection

Status: fixed.

**Found by** an independent tester of the last fixes.

**How it showed.** With raw requests and no fault but the delay, the held request succeeded in 32 of 32 trials. A topic's start went from 2 to 4, or an offset from 2 to 1. With the older connection held it did so in 0 of 16. No stock client was tried.

**Cause, as read.** For these requests only a younger connection overtakes an older one. [The fix for edits](repeat-over-older-connection.md) doesn't cover them.

**Fix.** One rule judges every kind of change by [the record at the owner](../ordering-at-the-owner.md), and a repeat counts over any connection.

**What it costs.** Two clients with one id that take turns at emptying a partition, or at lowering one offset, are now each refused once a turn. Only the older one was.

**Tests.** `LateTopicChangesTest.aRepeatOverAnOlderConnectionStopsADeletionToTheEnd`, `LateGroupChangesTest.aRepeatOverAnOlderConnectionStopsACommitOutsideAGroup`, and `StockSimulationTest`.
