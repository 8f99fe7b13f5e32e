# An exception in a task or a callback leaves work undone in silence

Status: partly fixed.

It was known by reasoning. We found no input that throws such an exception, so the tests plant one.

**Cause.** Executors and futures keep an exception to themselves, and a repeated task that has thrown is never run again.

**Fix.** The repeated tasks that look for a lost lease holder, report symptoms, poll the store's members and close revoked tokens' connections now end the
process if they throw (`FailStop.guarded`), as a thread would. Those were the worst, since their loss lasted until a restart and showed nowhere.

The chains of futures that answer a node's Kafka requests now end in `KafkaRequest.fail`, which logs the exception and closes the connection, so the client tries again at once.
That includes the controller's steps of a deletion, and a shared list of topics, whose failure would have stopped all later lists.

Every request also has a deadline of 5 minutes, at which it is logged, gives its memory back and loses its connection. Appends had none, so enough forgotten ones would have stopped a node from reading.
They get no timer, which would cost each append: their connection's check looks at the oldest once a second, and sets timers only for those that are open when it closes (`UnansweredRequestsTest`).

A connection's own timers, among them its check for stalls, close it if they throw (`ConnectionTest.aTimerThatFails…`).

**What is left.** Java has no hook for an exception in a future's callback, so each has to be wrapped, and about a hundred places drop a future. Other single tasks and timers of the shared threads are not, nor are the callbacks inside a log's reads. Making every exception in a Netty task fatal
would let any request that trips a bug end a node, which is worse.

Known issue: if a bug in Cleave throws an exception inside a callback or a single network task, the process carries on with that piece of work undone, so a
request can hang until its client's timeout. No trigger is known. If one server keeps timing out while its status is healthy, restart it and report its log.

**Tests.** `FailedCallbackTest` and `ControllerTest.aBugInACallback…`, which failed before their fixes, `WatchdogTest.aRepeatedTaskOfThePeersThatFailsEndsTheProcess`, and `aFailureInAFuturesCallbackEndsTheProcess`, which is expected to fail.
