# librdkafka's repeat of an older commit undid a confirmed one

Status: partly fixed.

**Found by** a developer who looked elsewhere for the mistake behind [a refused commit that came back](refused-commit-comes-back.md).

**How it showed.** Each of 24 librdkafka 2.0.2 consumers had its own group, made an asynchronous commit every 50 ms, and then a synchronous one, which was confirmed. Two seconds later
some groups had an older offset, such as 17 after 25. The table counts those among all groups, of which only some were on the node in question. Some of the later runs had security on.

| fault | clients | before the fix | after it |
| --- | --- | --- | --- |
| a node is killed | direct | 11 of 96 | 0 of 79 |
| a node is stopped cleanly | direct | 2 of 32 | 0 of 32 |
| a node is killed while the coordinators are paused for 4 s | direct | 6 of 32 | 0 of 48 |
| the same for 9 s | direct | 15 of 47 | 0 of 48 |
| the same for 9 s | through a gateway | 1 of 24 | 0 of 24 |
| the gateway is killed and started again | through it | 28 of 32 | 0 of 32 |

**Cause.** librdkafka has three queues of commits, and keeps no order between them: new ones, those that wait for a coordinator, and those that it repeats 100 ms after a lost connection or a
retriable refusal. The rules for [late copies](commit-goes-back.md) don't apply, since each is a new request on the member's newest connection. A commit has no sequence number, and a repeat gets a new
correlation id. But those ids count on from one connection to the next, so a connection's first id shows that its client has reconnected.

**Fix.** A node or gateway refuses two kinds of librdkafka's commits (`RepeatedCommits`). It answers `REBALANCE_IN_PROGRESS`, after which librdkafka neither repeats the commit nor rejoins.

- The repeat of a commit that was told to try again because a topic had no owner, if the connection has carried another commit since. This protects rewinds too.
- For 5 s after a reconnection, a commit that is lower, for some group and partition, than one that this connection has carried in the same generation. Up to 512 partitions are compared.

At first only members were guarded. An independent tester of the clients had also found that a gateway's restart undid confirmed commits. In three more restarts, 0 of 48 members' commits were undone, but 22 of 24 of
consumers that assign their own partitions. With those guarded too, none of their 24 was, nor any of the 46 members' commits that were confirmed.

**Cost.** A consumer or an admin client that commits and then rewinds, both within 5 s of reconnecting, has the rewind refused, and must ask again later. `RepeatedCommitsTest.aRealRewindIsServed…` is marked for that. The rewind has the same bytes as an older commit's repeat, so serving it brings the bug back. The application may hear of the older commits' refusal, where it was told of a success.

**Why the rest stays.** An older commit that follows a rewind is higher, and so looks like progress.
Delaying the answer to the greeting, so that the repeats are due first, wasn't built: in librdkafka's source a new commit can still pass those that waited for a
coordinator. Refusing every commit for some seconds after each failover would close the gap, and would fail far more commits than it saves. Newer versions of librdkafka weren't tested.

**Tests.** `RepeatedCommitsTest`, of which `afterReconnectingAHigherCommitIsTakenForProgressEvenAfterARewind` and `aRepeatThatComesAfterTheGuard…` show the rest, and `MovedGroupIT.librdkafkasOlderCommitUndoesNoYoungerOneAfterItHasReconnected`,
which fails without the fix. They replace a test of the group's coordinator, which knows nothing of connections.

**On Kafka.** A real Kafka 4.4 does the same after a rewind, and also lets a lower commit undo a higher one, as `RecordsOracleIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#commits-and-rejoining), and the tests assert it.

**The second fix.** Cleave's own moves make librdkafka reconnect, so Kafka's behaviour is no excuse.

- The commits in a reconnected client's first second now wait until that is over. One is refused if a higher one for its partition has come meanwhile, so no rewind is confirmed and then undone. By default librdkafka repeats after 100 ms.
- The 5 s begin at the connection's first commit, if that comes within a minute. A stall or a slow search for the coordinator used them up before.
- If over 256 repeats are awaited, the guard against lower commits is switched on for the one that is forgotten.

That first commit takes a second longer, and an asynchronous one that is superseded within that second reports `REBALANCE_IN_PROGRESS`. No wait can cover every case, since a repeat has the bytes of a new commit and the client chooses its delay.
`RepeatedCommitsTest` has a test for each of the three, which fails without it. A trial of rewinds during kills, on real processes and with the default backoff, had none undone either before or after.

**Why no fix is possible for the rest.** Take any delay. In one run the consumer commits 20, which is lost with its connection before any server has seen it. It reconnects, has 5 confirmed, and librdkafka repeats 20 after that delay.
In the other it loses some other request, reconnects, has 5 confirmed, seeks to 20 and commits that. Both count their correlation ids alike, so every server gets the same bytes at the same times. Storing 20 is wrong in the first run.
Refusing it in both, for every delay, means that a consumer which has once reconnected can never commit again. So a guard must end at some time, and the client's backoff can be longer.

Known issue: librdkafka's repeat of an older commit can undo a confirmed rewind if it comes over a second after the reconnected client's first commit, and any confirmed commit after 5 s. That takes a raised `retry.backoff.ms`, or a stall at that moment.
