# kafkajs and Sarama rebalance, and read records again, when their group changes its node

Status: settled. [Home nodes and starting points](../home-nodes.md) have since ended the rejoins in moves and the skipped records. What follows is the earlier state.

**Found by** the tests with other people's clients.

**How it shows.** After a move or a failover their group has a new generation, and they read again from its last commit. An independent tester of the clients showed that they also skip records, which this file used to deny.
Both commit a partition only once they have read a record from it, and by default start one without a commit at its end. Of 100 records written to such partitions, kafkajs missed 47 to 94 after a kill and 97 after a move.
Sarama missed up to 100 after a kill, and 10 after its gateway's restart. That it could [stay at the dead node](sarama-stays-at-dead-node.md) is fixed.

**Cause.** These clients end their session when the coordinator changes, although the new one knows the member and its generation. Sarama 1.22's heartbeat loop ends on `NOT_COORDINATOR`, and after a lost connection it tries the same node three more times and ends. It then starts again from the committed offsets.

**The fix for Sarama's planned moves.** The node that a group has left passes Sarama's heartbeats on to the new owner (`HeartbeatRelay`), and refuses its commits as before. On a refused commit Sarama looks the coordinator up without ending its session,
and its heartbeats follow. In three moves, one idle and two under load, its group went through three new generations before the fix and through none after it. Until its next commit, each heartbeat costs a round trip between two nodes.
[Its leave is passed on too](sarama-cannot-leave-after-move.md). Sarama is known by version 0 of Heartbeat, so a release that sends a later one isn't helped.

**Why the rest isn't fixed.** After a kill it is decided in the client before it reaches the new coordinator, so no answer can prevent it. kafkajs looks for a coordinator only when it joins, so the old node would have to pass on its commits too, for good.
A commit could then be held up between the nodes and overtaken by a direct one, and nothing orders those two. That would trade records that are read twice for [offsets that go back](commit-goes-back.md).
The new coordinator could keep the generation if a leader that rejoins assigns the same as before. But each of these clients starts again from its last commit anyway, so its user would gain nothing.
Nor can Cleave give a partition without a commit the position that the client has dropped: a fetch names no group, and no request says where a consumer wants to start. Any offset that it made up would make the other kind of consumer skip records or read old ones.
[Sarama's `EOF`](sarama-eof-when-group-returns.md) was the price of [refusing a late commit after a group's return](late-change-meets-returning-partition.md), and has been fixed.

**Tests.** `MovedGroupIT.theOldNodePassesSaramasHeartbeatsOn` shows the fix. The last assertion of `OtherClientsIT` shows the rejoining, and not the skipped records that follow from it.

**How it was settled.** Both clients rejoin on a real Kafka 4.4 too when the leader of `__consumer_offsets` moves, while Java's consumer doesn't, as `KafkaFaultsIT` [shows](../playing-against-kafka.md). So it is [documented as their behaviour](../../docs/reference/client-faults.md#commits-and-rejoining). Cleave moves groups more often than Kafka does.
