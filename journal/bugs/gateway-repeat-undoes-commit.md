# A gateway's own repeat undid another client's commit

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** The answer to a deletion of an offset was lost. Another client committed, the owner was killed, and the gateway deleted the offset again at the heir.

**Cause.** The gateway repeated unanswered changes, and an owner takes a connection's repeat for a new request.

**Fix.** Deletions of offsets and the commits of non-members are repeated only after a refusal, and go one at a time. A member's commits are still repeated, since its generation gives it its partitions alone.

**Tests.** `EarlierAttemptsTest`.

**Cost.** Those clients see `REQUEST_TIMED_OUT` if an owner fails while their request is under way. A consumer that assigns its own partitions has one commit under way at a time.
