# An exception in a task or a callback leaves work undone in silence

Status: fixed.

It was known by reasoning. We found no input that throws such an exception, so the tests plant one.

**Cause.** Executors and futures keep an exception to themselves, and a repeated task that has thrown is never run again.

**Fix.** The repeated tasks that look for a lost lease holder, report symptoms, poll the store's members and close revoked tokens' connections now end the
process if they throw (`FailStop.guarded`), as a thread would. Those were the worst, since their loss lasted until a restart and showed nowhere.

The chains of futures that answer a node's Kafka requests now end in `KafkaRequest.fail`, which logs the exception and closes the connection, so the client tries again at once.
That includes the controller's steps of a deletion, and a shared list of topics, whose failure would have stopped all later lists.

Every request also has a deadline of 5 minutes, at which it is logged, gives its memory back and loses its connection. Appends had none, so enough forgotten ones would have stopped a node from reading.
They get no timer, which would cost each append: their connection's check looks at the oldest once a second, and sets timers only for those that are open when it closes (`UnansweredRequestsTest`).

A connection's own timers, among them its check for stalls, close it if they throw (`ConnectionTest.aTimerThatFails…`).

Every other chain of futures that nobody awaits now ends in `Bugs.report`, and every timer's task is `Bugs.guarded`. Error Prone's `FutureReturnValueIgnored` listed those places. Netty tells only its logger of a failed task or listener, so `NettyFailures` takes them from there.
A broken invariant, or an exception that only a bug can cause, then ends the process, as it would on the node's thread. A failed read, a timeout or damaged bytes don't. Nor does a failure in one request's own work, which closes its connection.

A task that threw on a query thread used to end that thread, after which the node hung up on its queries although it looked healthy. `FairThread` now goes on.

**Cost.** A bug in shared work now costs a failover instead of a hang. Nothing checks that new code ends its chains in that way.

**Tests.** `FailedCallbackTest` and `ControllerTest.aBugInACallback…`, which failed before their fixes, and `WatchdogTest.aRepeatedTaskOfThePeersThatFailsEndsTheProcess`.
`SwallowedBugsTest` plants a broken invariant in six kinds of place. It replaces a marked test that dropped a bare future of its own, which no change to Cleave could have made pass.
