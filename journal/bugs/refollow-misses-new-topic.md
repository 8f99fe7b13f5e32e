# A tail that followed a quiet topic a second time skipped a new topic's first records

Status: fixed.

**Found by** an independent tester of [an earlier fix](quiet-tail-misses-new-topic.md).

**How it showed.** A tail called `follow` again for a topic of 5 records, and was paused while that was deleted, created again and given 8. It delivered the last three, and reported no failure.

**Cause.** A node tells a quiet topic's life only when it is new to the session. The client kept the topic in the session, but its new cursor knew no life.

**Fix.** The client has the node forget the topic in one request, and names it in the next.

**Cost.** One more round trip when a topic is followed again before the node has been told to forget it.

**Test.** `FetchSessionTest`, which fails without the fix. In the tester's script all four tails are told.
