# A request behind a slow join can cost the connection

Status: fixed.

**Found by** an independent tester of requests, with a raw client. No stock client was seen to do it.

**How it showed.** A join waited for 40 s for another member, and its client sent one OffsetFetch behind it. A node closed the connection after 31 s, saying that the client wasn't taking its responses. A gateway closed it after 20 s. It costs only time.

**Cause.** A connection's clock for unread responses ran for an answer that couldn't leave before the join's. A gateway sends the OffsetFetch behind the join on its one connection to the owner, and gives it up after its usual 20 s.

**First fix.** That clock stands still while all unsent answers wait behind an earlier request, if they have at most 4 KiB in all and nobody is waiting for that memory. It left larger answers, and the gateway.

**Second fix.** Answers of any size may wait so while less than half of the memory for responses is in use. Above that the clock runs, or a client could hold memory that others need for as long as a join may take.
At a gateway, a request's time begins only when the join or the sync that was sent ahead of it to the same node is over. A move of the group still ends the wait at once.

**What it costs.** A connection can hold 2 MiB of answers for as long as its join waits, while memory is ample. A request that has waited for 5 minutes still loses its connection, like any forgotten one.

**Tests.** `ConnectionTest.aClientIsNotBlamed…` and `aLargeAnswerMayWait…`; `UnansweredCallsTest.aRequestBehindASlowJoinDoesNotCostTheConnection`, which failed before, and `aRequestBehindAJoinHasItsUsualTime…`.
