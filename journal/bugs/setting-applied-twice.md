# One edit of settings took effect twice

Status: fixed.

**Found by** an independent tester of Kafka's clients. With no fault, one client read another's new value and corrected it. The first value then came back, in 17 of 40 rounds.

**The cause.** The node compared values to see whether its compare-and-set had won, and took "overwritten since" for "lost".

**The fix.** The owner merges the edit itself, and each setting stores the ticket of its last edit. The node never proposes anything again. [Late requests](../../docs/internals/late-requests.md) has the whole design.

**What it costs.** If two edits at once share only some settings, each setting gets the value of the later ticket, and a reader may briefly see the later edit without the rest of the earlier.

**The test.** `LateCopiesTest.anEditCountsOnceAndInTheOrderOfItsTicket`. The tester's script showed nothing after the fix, with and without the trigger.
