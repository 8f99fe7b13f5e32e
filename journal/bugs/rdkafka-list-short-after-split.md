# For 5 s after each split, librdkafka's list of groups was short without an error

Status: fixed.

**Found by** independent testing of [the first fix for short lists](kb12-group-list-misses.md), which had brought it.

**How it showed.** In the 7 s after each of three splits, about 95 of 145 lists lacked a whole node's groups.

**Cause.** A node that had just given a range away answered with an error, because librdkafka was thought to look at it. It reports only the outcome of whichever answer comes last.

**Fix.** [One node gives the whole list](../listing-groups.md), and a move causes no error. An answer that may follow a failed one has all groups.

**Test.** `GroupSharesTest`.
