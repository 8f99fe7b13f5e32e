# Sarama skipped records after a rejoin in its group's first seconds, or with a shared client

Status: partly fixed.

**Found by** reading [the design of starting points](../home-nodes.md).

**Cause.** Sarama asks for both ends of a partition, whichever it wants. So its starting point was stored only after up to 4 s, and never beside another reader or group on the same `sarama.Client`.

**Fix.** Before Sarama can begin, its group stores the end that it is told, unseen by clients (`ToldEnds`). A later session may be told a higher end. If its starting point or its first commit then lies there or beyond, the group takes the first end
as its offset and removes the member, which rejoins and reads from there. A wrong guess at a commit can only repeat records, since the member was about to pass them.

**Two leads beside it** were confirmed by kafkajs's source, and are fixed.

- A starting point of kafkajs's that couldn't be stored was never tried again. It now is, at each heartbeat and before the next session asks for its offsets.
- kafkajs leaves its group before it restarts after its retries, and that dropped the points of a group without commits. A leave that doesn't follow an accepted heartbeat or a sync on its connection now keeps them.

**Cost.** One commit for each partition without an offset, when a Sarama session begins. A member that is sent back rebalances its group, and may get newer records before the missed ones, and again after them.

**Why the rest stays.** Beside another reader, a member that began at the end sends the same bytes as one that wants the start and hasn't fetched, until it commits.

**Tests.** `ToldEndsTest`, of which one is expected to fail, and `StartingPointsTest`.

Known issue: If a group's `sarama.Client` is shared with another reader or group, records that came during a rejoin, in a partition without a commit, are read only once a later one there has been committed. Give each group its own client.
