# A request behind a slow join can cost the connection

Status: partly fixed.

Known issue: a gateway closes a connection after 20 s if a request for a group's offsets waits behind a join. A node still closes it after 30 s if over 4 KiB of answers wait behind the join, and after 2 s if others are waiting for the memory for responses.

**Found by** an independent tester of requests, with a raw client. No stock client was seen to do it.

**How it showed.** A join waited for 40 s for another member, and its client sent one OffsetFetch behind it. A node closed the connection after 31 s, saying that the client wasn't taking its responses. A gateway closed it after 20 s. It costs only time.

**Cause.** A connection's clock for unread responses ran for an answer that couldn't leave before the join's. A gateway sends the OffsetFetch behind the join on its one connection to the owner, and gives it up after its usual 20 s.

**Fix.** That clock stands still while all unsent answers wait behind an earlier request, if they have at most 4 KiB in all and nobody is waiting for that memory. Larger answers keep the clock, or a client could hold
memory that others need for as long as a join may take.

**What is left.** The gateway's timeout is unchanged. A fix would have to change the order or the deadlines of a connection's requests about groups, and there was no time to test that in failovers.

**What it costs.** A connection can hold 4 KiB of answers for as long as its join waits.

**Tests.** `ConnectionTest.aClientIsNotBlamedForAnAnswerThatWaitsBehindAnEarlierRequest` fails without the fix. `UnansweredCallsTest.aRequestBehindASlowJoinDoesNotCostTheConnection` is expected to fail. On real processes a node now answers the join after 40 s, and a gateway still closes the connection after 20 s.
