# `close()` left thousands of commits unanswered

Status: fixed.

**Found by** an independent tester of the Java client and the gateway.

**How it showed.** 9,285 of 10,000 queued commits never completed after `close()`.

**Cause.** Each commit was chained to the future of the one before, so failing them overflowed the stack, and the future swallowed the error. A commit's timeout also began only at its turn.

**Fix.** `GroupTurns` keeps a queue for each group and serves it in a loop. The timeout begins at the call, and again when an earlier operation succeeds.
Two nearby leads were real too: a huge timeout overflowed, and a `NewRecord` of exactly 1 MiB was refused.

**Cost.** None known.

**Test.** Three tests in `CleaveClientTest`. They failed before the fix and pass with it. The tester's script no longer shows the bug, with or without its trigger.
