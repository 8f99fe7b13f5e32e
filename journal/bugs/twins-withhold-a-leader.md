# Other producers' refusals kept a moved partition's leader from being named

Status: fixed.

**Found by** reading, in independent testing of [the fix for reordered records](plain-producers-reorder-in-moves.md), which had brought it.

**Cause.** A leader is withheld while the former owner has refused one of the client's batches in the last 200 ms, and producers with one host, token and `client.id` count as one client.
Each that woke up after the move began the wait again for all, for up to six minutes.

**Fix.** A connection that was told of no leader 10 s ago, in answer to the same request, is no longer held up by refusals, unless the former owner is behind (`WithheldLeaders`). Its client has sent nothing there for those topics since.
Counting from the move was rejected, since a producer that wakes up later needs the whole wait too.

**Cost.** Such a crowd can still wait for 10 s, and longer if it asks many nodes in turn. Ids of their own spare them that.

**Test.** `NewLeadersTest.othersRefusalsDoNotHoldAProducerUpForLong_butItsNextTopicWaitsAfresh`, which fails without the fix.
