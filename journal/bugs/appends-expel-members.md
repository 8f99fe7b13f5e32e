# A producer's backlog made its token's groups lose their members

Status: fixed.

**Found by** an independent tester of [the fix that charges groups' writes](groups-escape-write-rate.md), which caused it.

**How it showed.** A token with a write rate of 200 KB/s had consumers that committed about 140 KB/s, and a producer that sent as fast as it might. The commits got pauses of 9 to 18 s,
and members lost their partitions eight times in 100 s. Without the producer there was no pause.

**Cause.** The groups' writes were paid off at the node's share of the rate, which the appends had made small.

**Fix.** They are paid off at the whole rate. They still count against the appends. Groups that alone exceed the rate [still lost members](write-rate-expels-members.md).

**Cost.** A token's groups can write its whole rate at each node, rather than at all nodes together.

**Test.** `WriteLimiterTest.groupsWaitForTheirOwnWrites…` had expected the share. It now expects the whole rate, and failed without the fix.
In the tester's script no member lost a partition, and no record was read twice. That held both with the refusal of commits and in a run after that [was undone](refused-commit-comes-back.md).
