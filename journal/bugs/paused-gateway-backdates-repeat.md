# A gateway that had just woken dated a repeat back, so the first attempt undid a commit and hid records

Status: fixed.

**Found by** an independent tester of [the fix for a paused gateway's backlog](paused-gateway-misdates-backlog.md), which had caused it.

**How it showed.** While one gateway was paused, a client connected to another, and its commit and its deletion of records were held up on the way. It repeated both at the first gateway just after that had woken, without waiting for a greeting.
The held requests then succeeded in 3 of 3 trials. The offset went back, and an acknowledged record was hidden.

**Cause.** Such a connection was dated back by the whole pause. That is the cautious date when it might have been overtaken, but the same date decided what it overtook. So the repeat looked older than its first attempt.

**Fix.** The connection's beginning is an interval. It yields by the earliest date, and overtakes by the time at which it was accepted. The gateway gives the interval's length in the new tag 10034.

**What it costs.** Whichever of two connections changes a thing second is refused, if one began within the other's interval. Its client connects again, and is served once the pause is 2 s past.

**Test.** `MovedGroupIT.aRepeatAtAGatewayThatHasJustWokenIsNotUndoneByItsFirstAttempt` fails without the fix, with an offset of 20. The tester's script is clean with and without its trigger.
