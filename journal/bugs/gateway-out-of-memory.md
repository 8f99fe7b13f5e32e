# A short pause ended a gateway that had many waiting readers

Status: fixed.

**Found by** an independent tester of the gateway.

**How it showed.** A gateway with a heap of 256 MB and 500 waiting readers was paused for 2 s while a record of 900 KB arrived. It exited with `OutOfMemoryError`.

**Cause.** Every waiting reader could keep one response whatever the budget said, and after a pause the gateway reads all its sockets before it answers any reader.

**Fix.** Waiting readers together may go only a quarter of the memory for responses beyond the others' half. A result beyond that is dropped and fetched again.

**Cost.** After such a pause, some records are fetched from their owner several times.

**Test.** `SubscriptionMemoryTest`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
