# A late DeleteRecords removed records that had been acknowledged since

Status: fixed.

**Found by** an independent tester of the client and the gateway. A deletion to the end timed out at a gateway during a cut, and was repeated with success. TCP delivered the first copy once the node had its partition back.

**The cause.** The gateway left the request in an open socket. It said "to the end", and named no ring.

**The fix.** The gateway turns the end into an offset first, names its ring, and resets the connection when it gives up. A node refuses a stock client's deletion to the end that a newer connection has overtaken, or whose partition has been away. [Late requests](../../docs/internals/late-requests.md) has the whole design.

**What it costs.** One more round trip for a deletion to the end through a gateway.

**The test.** `LateChangeIT.aLateDeletionOfAllRecordsTakesNoNewOnes`. The tester's script showed nothing after the fix, with and without the trigger.
