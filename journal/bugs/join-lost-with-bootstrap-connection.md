# A new librdkafka's consumer never joined its group

Status: fixed.

**Found by** `interop/accept`, with librdkafka 2.14 through a gateway. An earlier run of the same had passed.

**How it showed.** The consumer read nothing for minutes and logged nothing, in each of three starts. Its group didn't exist. With a warm gateway, four of four consumers that subscribed within 10 ms of their start sent no JoinGroup.

**Cause.** Answers to librdkafka may pass a slow Metadata request. So the consumer learned its coordinator first, and asked for its topics' metadata over its bootstrap connection. It then got
the first Metadata answer, at which it closes that connection, and didn't repeat the lost request. Kafka answers in order. The tests' librdkafka 2.0 had never shown it.

**Fix.** An answer to FindCoordinator doesn't pass a connection's first Metadata request.

**Test.** `OpenRequestsTest`. It failed before the fix and passes with it.
