# During a move, a tenant that was under its quota of topics was refused

Status: fixed.

Found by an independent tester of the clients. A tenant had 940 of its 1,000 topics. While routing partitions moved, 31 of 223 creations were refused with
`POLICY_VIOLATION`, which clients don't retry.

**The cause.** The lease holder added up the nodes' latest counts. If a move's destination reported before its source, the moved topics counted twice.

**The fix.** A node's count is a reason to refuse only if it was taken after all that the node gave away had gone (`Givers`), and not during a recount. Any other
count still holds back permits, so the creation waits and the quota is never exceeded.

**The cost.** During a hand-over, a creation beyond the quota waits until the counts are certain before it is refused.

**The test.** `TopicQuotaTest.topicsThatBothEndsOfAMoveReportAreNoReasonToRefuse`.

**What was run.** That test with and without the fix, and the tester's script with and without its control.
