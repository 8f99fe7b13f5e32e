# Sarama loses its connection when its group returns to a node that it is fetching from

Status: fixed.

It is what was Cleave's own of [Sarama's rejoining](kb31-rejoin-at-a-new-coordinator.md).

**Cause.** A node [refuses a commit over a connection that is older than the group's return](late-change-meets-returning-partition.md), and closes that connection. Sarama fetches over the same one.

**Test.** `MovedGroupIT.saramaKeepsItsConnectionWhenItsGroupReturns`, which shows the fix.

**Fix.** [The group's owner now judges a commit by what it would do](../ordering-at-the-owner.md), and serves a member's that only raises offsets.
