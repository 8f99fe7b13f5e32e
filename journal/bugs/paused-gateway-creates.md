# A paused gateway created topics for Metadata requests from before the pause

Status: fixed.

**Found by** an independent tester of clients' histories. The topics had been deleted meanwhile, and came back empty.

**The cause.** The gateway treated Metadata as a read, which it sends and repeats at any time, although it may create topics.

**The fix.** It first asks without creating. Only if a topic is missing does it send the request that creates, once, and only if its client still waits and it hasn't been paused since the request came. [Late requests](../../docs/internals/late-requests.md) has the whole design.

**What it costs.** One more round trip when a topic is missing, and for every Metadata request older than version 4 that names topics.

**The test.** `LateChangeIT.aGatewayCreatesNothingForMetadataThatItHeldThroughAPause`. The tester's script showed nothing after the fix, with and without the trigger.
