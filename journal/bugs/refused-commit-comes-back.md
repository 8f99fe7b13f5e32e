# Beyond the write rate, librdkafka's confirmed commit went back

Status: fixed.

**Found by** an independent tester of [an attempt to keep groups' members under a write rate](write-rate-expels-members.md), which caused it.

**How it showed.** A token's groups committed somewhat more than its write rate. A librdkafka consumer made several asynchronous commits and then a synchronous one, which was
confirmed. The group then had one of the older offsets, in 17 of 25 trials.

**Cause.** Commits were refused with `COORDINATOR_LOAD_IN_PROGRESS` while the token was in debt. librdkafka repeats such a commit by itself, behind its younger ones.

**Fix.** The attempt was undone. Commits beyond the rate wait again, in their order.

**Cost.** Groups that exceeded the rate could lose their members again, until commits were [refused with an error that librdkafka doesn't repeat](write-rate-expels-members.md).

**Test.** `CostlyRequestsTest.aCommitFarBeyondTheWriteRateIsRefused…` fails with that error.
Once it was undone, all 58 confirmed commits in the tester's script stood: 30 made directly, and 28 through a gateway. A failover [had the same effect](rdkafka-repeats-older-commit.md).
