# Kafka's tools showed three replicas in sync while records were short of copies

Status: fixed.

**Found by** independent testing of dd0c27e, which read a sentence of the manual as a wrong answer.

**Cause.** Metadata's replicas came from the table, and counted as in sync while three nodes were live. Copies belong to ledgers, which the table doesn't list. So a tool that waits for `--under-replicated-partitions` to be empty
would have stopped the next machine while a record had two copies.

**The fix.** The lease holder counts the copies every 2 s, as it does for the status, and sends the worst record's count with each answer to a heartbeat. Every partition shows that many replicas in sync.
A new lease holder's first count reads every chain, so it waits up to 30 s for failovers.
A shortage must be seen twice in a row, and its end shows at once. A node keeps the last count while a new lease holder has none. One that has never been told, in its first seconds or under an older lease holder, goes by the table.

| option | verdict |
| --- | --- |
| Count for each partition. | Not built. After moves a topic's records lie in many nodes' logs, and only a walk of its index says in which. The worst of all errs only towards caution. |
| Count by the owner's own log. | Wrong for every topic that has moved or been inherited, which are those that a fault leaves short. |
| A node asks the lease holder when a tool asks it. | A tool's request is a producer's Metadata. |
| Put the count into the table. | It would need a level, and a commit for each change. |

The list of replicas doesn't change with it, since a consumer with a `client.rack` would rebalance.

**Tests.** `CopyWatchTest` and `ReplicasInSyncIT`.
