# A Sarama group that begins at the oldest record could be given the end as its starting point

Status: partly fixed.

**Found by** independent testing of a fix.

**How it showed.** Five groups each skipped 240 to 480 of 480 records, beside another Sarama program on their host that followed the end.

**Cause.** Sarama asks for the end before it asks for the start. Between the two, the other program's fetch from the end was taken for the member's second connection.

**Fix.** Only kafkajs fetches over a second connection, so only its members are judged by one.

Known issue: by the code, a reader of the end that shares the group's own `sarama.Client` is still taken for the member.

**Tests.** `StartingPointsTest.anotherProgramsFetchIsNotTakenForASaramaMembers`. What is left has no test.
