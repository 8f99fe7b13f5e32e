# A large tail went silent for good after a move

Status: fixed.

**Found by** an independent tester of the Java client and the gateway.

**How it showed.** A tail of 50,000 topics with long names delivered nothing after their partition had moved, and reported nothing.

**Cause.** A new session named all its topics in one request. The node hung up on one of over 8 MiB, and the client sent it again for ever. The gateway did the same.

**Fix.** Both name at most 3 MiB of topics in a request, and as many to forget, and the rest in the next ones (`FetchShares`). If a node keeps no session, the shares take turns.

**Cost.** A large session takes a few requests to start.

**Test.** `ReadersTest.aTailFollowsMoreTopicsThanOneRequestCanName` and `FetchRouterTest`. They failed before the fix and pass with it. The tester's script no longer shows the bug, with or without its trigger.
