# Groups that committed faster than the write rate lost their members

Status: fixed.

**Found by** an independent tester of [the fix that charges groups' writes](groups-escape-write-rate.md), which caused it.

**How it showed.** Four librdkafka consumers of a token with a write rate of 5 KB/s read 4,096 partitions. Once the burst was used, a commit was answered with a pause of about 140 s.
All four lost their partitions 45 s later, and so did the only member of another group of that token.

**Cause.** A commit paused its whole connection until the token's groups had paid for all their writes, and a member's heartbeats use the same connection.

**Fix.** Answers leave in order, so a commit can't wait for long without holding up a heartbeat. What exceeds the rate for good must therefore be refused. `CommitPace` holds commits for at most 3 s between two heartbeats, which slows any client that waits for its answers.
It refuses them while the token owes over a minute of its rate. Joins, syncs and leaves now have an account of their own, so they never wait for commits.

**A failed attempt.** Commits were once refused with `COORDINATOR_LOAD_IN_PROGRESS`, and librdkafka [repeated them behind younger ones](refused-commit-comes-back.md). An error that no client repeats would make Java's `commitSync` throw.
So the error now depends on the client. One that may be librdkafka gets `THROTTLING_QUOTA_EXCEEDED`, and the others get the one that they repeat in order.

**Cost.** Far beyond the rate a commit fails that used to wait. A token's commits and its groups' other changes can each use the whole rate and the burst.

**Tests.** `CommitPaceTest`, and in `CostlyRequestsTest` the three about a commit beyond the write rate. `aCommitFarBeyondTheWriteRateIsRefused…` replaces a test that demanded a wait, in order to rule out librdkafka's repeat.
