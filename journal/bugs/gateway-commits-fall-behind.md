# Behind a gateway, asynchronous commits fell behind without bound

Status: fixed.

**Found by** an independent tester of the client and the gateway. With no fault, a Java consumer that called `commitAsync` after each poll waited 37 s for answers, and then its commits failed.

**The cause.** The gateway had one commit of a connection under way at a time, so that one that was sent again couldn't overwrite a later one. A node takes eight.

**The fix.** `RequestLine` sends commits together, each with one attempt. If one fails, it and all behind it are sent again in order, before any of them is answered.

**What it costs.** A commit that is under way when its owner falls silent is sent to the heir up to 0.3 s later than before. While commits are sent again, another client may see an unacknowledged offset and then an earlier one.

**The test.** `RequestLineTest`. The tester's script showed nothing after the fix, with and without the trigger.
