# A handler that threw an Error left reads unanswered for good

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** Neither that `readAll` nor another one in the same request had ended after ten times the timeout.

**Cause.** The reader caught only unchecked exceptions, and by then the request was in no queue that the timeout looks at.

**Fix.** Whatever a handler throws fails its own topic's read.

**Tests.** `ReadersTest.aBulkReadFailsIfItsHandlerThrowsAnError`.
