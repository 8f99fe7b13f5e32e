# Sarama loses its connection when its group returns to a node that it is fetching from

Status: open.

It is what was Cleave's own of [Sarama's rejoining](kb31-rejoin-at-a-new-coordinator.md).

**Cause.** A node [refuses a commit over a connection that is older than the group's return](late-change-meets-returning-partition.md), and closes that connection. Sarama fetches over the same one.

**Test.** `MovedGroupIT.saramaKeepsItsConnectionWhenItsGroupReturns`, which is expected to fail.

Known issue: Sarama reports `EOF` and stops reading for 2 s when its group returns to a node that it is fetching from. Nothing is lost. Connect it through a gateway.
