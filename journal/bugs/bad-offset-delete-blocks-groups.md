# A malformed OffsetDelete blocked its token's requests about groups

Status: fixed.

**Found by** an independent tester of the bounds on requests. Its write-up was lost, so the bug was found again from its name, and shown on real processes.

**How it showed.** While a tenant's four turns for OffsetDelete were busy, it sent a truncated one, with a ListGroups, a DescribeGroups and a sound OffsetDelete behind it. From then on the node answered none of these three kinds for that token. Without security, that would be everybody.

**Cause.** The request failed when its claim was made, so it left the line for a turn before it had had one. The connection's later requests about groups went on waiting for that turn to begin, and kept their own.

**Fix.** A turn that ends before it has begun now releases whatever waits for it. Those requests find that their connection has closed.

**Cost.** None.

**Tests.** `CostlyRequestsTest.oneThatFailsWhileItWaitsForItsTurnKeepsNoTurnsForThoseBehindIt`, which fails without the fix, and `MalformedRequestsIT`. On real processes all three kinds are now answered afterwards.
