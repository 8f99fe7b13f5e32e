# A gateway let a leave or a join overtake the same connection's commits

Status: fixed.

**Found by** an independent tester of the clients and the gateway. A Java consumer made five asynchronous commits and then left its group. Four were refused, so the next reader read records again.

**The cause.** The gateway queued commits, but forwarded joins, syncs and leaves at once.

**The fix.** They wait in `RequestLine` until the commits before them are done, and so does DeleteGroups. Heartbeats don't.

**What it costs.** A join or a leave waits for the commits before it, as at a node.

**The test.** `LateChangeIT.commitsThatAreSentTogetherComeBeforeWhatFollowsThem` and `RequestLineTest`. The tester's script showed nothing after the fix, with and without the trigger.
