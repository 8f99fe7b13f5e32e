# A stranger exhausted a heap through the HTTP ports

Status: fixed.

**Found by** an independent tester of security.

**How it showed.** One connection without a token sent requests with `Expect: x` and read nothing, until the process exited with `OutOfMemoryError`.

**Cause.** Netty answered each `Expect` header by itself, ahead of `HttpConnection`, which has only one response open at a time. Those answers queued without a bound.

**Fix.** `HttpServer.BodyReader` sends `100 Continue` only while no response is open, and otherwise ignores the header, as HTTP allows.

**Cost.** An unknown expectation is ignored, where it used to get the status 417.

**Test.** `MetricsServerTest.anExpectationIsNotAnsweredOutOfTurn`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
