# librdkafka's transactional producer waited instead of failing

Status: fixed.

**Found by** an independent tester of stock clients.

**How it showed.** `init_transactions` timed out, and advised a retry.

**Cause.** librdkafka retries FindCoordinator after `UNSUPPORTED_VERSION`. It gives up only on a refused authorization.

**Fix.** The answer is `CLUSTER_AUTHORIZATION_FAILED`, with the same message. Both librdkafka and Kafka's Java producer fail at once and show that message.

**Cost.** The error's name misleads, though its message doesn't.

**Test.** `OtherClientsRequestsTest`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
