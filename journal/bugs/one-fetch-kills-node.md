# One Fetch of 1 MB ended a node

Status: fixed.

**Found by** an independent tester of security.

**How it showed.** A Fetch named one illegal topic of 32,002 bytes, and repeated its partition 0 67,020 times. Each node that got it exited with `OutOfMemoryError`.

**Cause.** Each refused partition got an entry with the topic's name, and entries weren't merged if every index was 0. The response was then allocated whatever its size.

**Fix.** `FetchMessages.groupedByTopic` merges whenever a partition has an error, at a node and at a gateway. As a backstop, `KafkaRequest` closes the connection instead of encoding a response of over 128 MiB.

**Cost.** A response of over 128 MiB, other than a list of all topics, can no longer be had.

**Test.** `HugeResponseTest`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
