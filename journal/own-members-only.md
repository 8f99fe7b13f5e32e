# The store consists of Cleave's own members

## The problem

Up to 5ad369d, `store.members` could name any ZooKeeper. A stock server [can keep and show a write that no quorum took](bugs/uncommitted-write-returns.md), after nothing worse than
a cut and a kill, and independent testing lost 50 of 75 acknowledged records that way. Cleave's own members are safe from it, because they take the leader's whole tree whenever they join.
A stock server also has no guard against [its own old disk](store-disks.md), and can't tell a fork [whose store it is](bugs/fork-takes-ensemble.md).

## Was there a sound fix?

| option | why not |
| --- | --- |
| Trust a read only after a write of one's own, have the leader check what was read, or write it again. | All three were built or tried, and the bug's file says how each fails: the server with the false write may lead. |
| Read every value at a majority of the servers. | This was the last idea left, and a test for the move refuted it. When the server with the false write led, a follower that restarted took the write from it, so two of three showed it. |
| Require `zookeeper.forceSnapshotSync` of the operator. | A client can't check it, and our own members needed [four more changes](bugs/uncommitted-write-returns.md) besides. |
| Warn, and go on. | It leaves a loss open. |

So the mode is withdrawn. Whoever wants the store apart from the nodes runs processes with `roles=store`, as the lab always has.

## Telling the two apart

| sign | verdict |
| --- | --- |
| A znode that members create. | It is data, so a stock server on a member's files shows it too. |
| The layout of ports in `/zookeeper/config`, or the text of `srvr`. | A stock ensemble can have the same. |
| An answer at the port for startup polls. | It is certain, and members of 5ad369d give it. But silence proves nothing, it fails behind a forwarded port, and a thousand nodes would crowd the port that members need in an election. |
| An answer within the session that comes from the member's code. | Chosen. A member answers a read of `/zookeeper` with its store's id. It costs one read for each connection. |

The poll remains as the second question, since a rolling upgrade meets members of 5ad369d. A process exits only if the poll's port refuses connections while the session still works, and if it has never used the store.
Otherwise it treats the store as absent, says why, and asks again. So a slow old member costs time, and a running node keeps serving.

## What was deleted

`MemberAgreement`, which cost each connection a write and three rounds of reads; `UnansweredWrites`; the witnesses' runs on a standalone server, with a second connection to ask for `srvr`; and a fork's wait of 5 s, with its file `fork-refused`.

## The way out

The existing move of the table does it: a complete backup, and a restore that retires the old store. A move without a stop would need two stores to be fenced as one, for a procedure that each cluster runs once at most.

One thing had to be added. The backup is read at one server, which may be the one with the false write. So a complete backup of a stock ensemble is compared with every server that answers, and most must (`StockCopies`).
The first guess was that the minority is always the wrong side. It isn't, as the table above says. If the wrong side is chosen and its write stands in the place of one that nodes have acted on, their marks bar the new store, which is why the message says to keep the files.

`store.authority` stays, only so that the two commands can reach a secure stock ensemble.

## What was run

[A script](patches/move-off-stock-zookeeper.patch) founds a cluster with the real build of 5ad369d on three stock 3.9.6 servers, and has librdkafka write to 48 topics throughout. It splits a partition, kills a node, starts that node with the new build, goes back, and moves the table.
Then it kills ZooKeeper and a node, and reads everything.

| variant | the new build exited after | acknowledged records | missing, moved or stored twice |
| --- | ---: | ---: | ---: |
| stopped with SIGTERM | 4.2 s | 73,344 | 0 |
| TLS with two authorities, killed under load | 3.3 s | 103,344 | 0 |
| killed under load, moved by 5ad369d, and then upgraded one process at a time, the store last | 3.6 s | 212,160 | 0 |

The times include the JVM's start on a busy machine. The build has `StockZooKeeperTest`, `OwnMembersTest`, and `ServerIT`, which follows the procedure with a stock server on a member's files.
`StoreVerifierTest` and `InterruptedProceduresTest` ran on a standalone stock server, and now run the same cases on one of Cleave's members, in about the same time.
None of the scripted cases from independent testing starts a stock server. Only one variant of [the mistakes with founding](bugs/kb41-founding-unreviewed.md) did, and the same mistakes are played on Cleave's own members.

## BookKeeper's metadata

**It has the same hole, if it is kept in a stock ZooKeeper.** This is reasoned from the code, and wasn't run. The bug is in ZooKeeper's servers, and BookKeeper's fencing rests on a compare-and-set of the ledger's metadata.

Say that a closer's write of "in recovery" stays on one server only, and that the writer's change of bookies gets the same version on the others. A closer that reads at the first server fences the old bookies, and its final write passes, because only the version is compared.
The writer can meanwhile have entries confirmed by the new bookie and an old one that the fence didn't reach. That takes a failed bookie, a failover and the false write together, so it is narrower than the hole in a chain was.

Cleave can't refuse that store, since it belongs to a BookKeeper cluster that others may share. The hole was later run, and [closed by giving each ledger one set of bookies](bugs/stock-zookeeper-hides-new-bookies.md).
