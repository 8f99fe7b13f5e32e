# For 5 s after each split, Sarama's list of groups was short without an error

Status: fixed.

**Found by** an independent tester of [the fix for short lists](kb12-group-list-misses.md), which had made it certain.

**How it showed.** After a split, every list for about 5 s had 93 of 120 groups. After a kill, one had none.

**Cause.** A node that can't give a whole list answers with an error and no groups, and Sarama never looks at that error.

**Fix.** Nodes and gateways give that error only to Java's client and librdkafka. Any other client's connection is closed, which it reports.

**Cost.** Sarama's, kafkajs's and kafka-python's direct lists fail with a lost connection for 5 s after a move.

**Test.** `GroupListsTest`. In the tester's script no list is short now, and 37 of 79 failed in the seconds after a split.

**Since then** [one node gives the whole list](../listing-groups.md), a move causes no error, and every client whose list fails is disconnected.
