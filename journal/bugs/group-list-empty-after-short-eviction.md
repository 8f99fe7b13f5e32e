# A list of groups was empty after the lister's short eviction

Status: fixed.

**Found by** independent testing, on five nodes that had been up for 15 minutes.

**How it showed.** After the lowest node had been paused for 12 s, kafka-python got 82 incomplete lists, with no error. With raw requests it took a list, an eviction of the lowest node, a Metadata request,
that node's return and a second list, all within 10 s. The second list had none of 20 groups.

**Cause.** The lister took the client's request from before its eviction for part of the present call, and told the others that it had been asked. But the client had since heard of the nodes without it, and no longer asked it.

**Fix.** A request counts only for the incarnation to which it came, and not if its client has hung up.

**Test.** `GroupSharesTest.aCallFromBeforeTheListersShortAbsenceExcusesNobody` failed before.
