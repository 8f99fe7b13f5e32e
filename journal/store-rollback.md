# A store that goes back

## The problem

An independent review played seven mistakes that operators make with the store, on real processes under load. None destroyed a last
copy of anything, yet six lost acknowledged records for good, and the seventh left the cluster stopped after it had been put right.
They still did after [every process had learned to check who it was talking to](identity.md), because in each case the process
really was who it said. Three causes lay in the embedded members and the data folder, and [have their own entry](store-disks.md#members-that-know-their-store).
This one is about the rest, which also apply to an operator's own ZooKeeper:

- **Nothing outside the store knew how far it had come.** After a full restart on the store's snapshots, the cluster closed every log
  where the old chains ended, and gave out thousands of offsets a second time.
- **A cluster could have two stores.** After a move, one machine that kept the old `store.root` took its table from its peers, and wrote
  its chain to the old store. The new store had no chain for that log, and closed it as empty.
- **A copy took itself for the original.** Snapshots that were started as a staging cluster found production's addresses in their table.

## What others do

| system | what it records | what that catches | what it leaves |
| --- | --- | --- | --- |
| BookKeeper's cookies | A bookie's address, folders and cluster, both on its disks and in the metadata store. | An empty or swapped disk, and another cluster's store. | A cookie never changes, so an old snapshot of the disk or of the store still matches. |
| etcd's cluster and member ids | Both ids, in each member's data. Peers refuse another cluster id. | Two clusters that meet. Restoring a snapshot with etcd's tool gives new ids, and can skip revisions. | Disks that are rolled back without that tool keep their ids. |
| Kafka's cluster and directory ids | Both in each log folder. A voter is known by its node id and its directory id. | Another cluster's folder, and a voter whose disk was replaced. | An old snapshot has the same directory id. |

All three record *who*, and Cleave now does the same: a cluster id and a disk id on every node, and a store id on every member. Its restore
and its fork are close to etcd's. But a snapshot has the right identity. To catch one, somebody outside it must record *how far*.

## What to remember

| option | verdict |
| --- | --- |
| ZooKeeper's last transaction id | A restored ensemble elects a leader, whose first id is higher than all the lost ones. Not built. |
| The table's version | It is defeated once the store has used that version again, which a node that was away can't see. |
| The version and the random id of its commit | Chosen. One read of the store's history settles it. |
| The above, and the last three ledgers that began on the disk | Chosen. Logs move to new ledgers without a commit, so a quiet cluster's store can lose hours of records and no table version. A store that goes back loses a suffix of its changes, so the last few ledgers are enough. |

A process keeps up to 16 marks instead of the newest, until the store has answered it again. Otherwise a peer could hand it a later table of the second
history, and it would forget its evidence before it could use it.

Marks are saved in the background, in two files that are written over in turn. Only those who are about to confirm something that no other disk would show [wait for that](bugs/marks-lost-or-outdated.md).
Waiting everywhere would have put a sync of every node's disk into every commit's way.

## Who checks, and who waits

We first meant the lease holder to ask the nodes. But after a full restart at new addresses, it can't reach them and they don't know it,
until it has written to the table, which is what it mustn't do yet. The store is the one address that everybody has. So each process checks the store
by itself, and leaves the result there:

- A node that finds nothing missing creates a *witness* under the number of ZooKeeper's present epoch. A snapshot holds only witnesses of earlier
  epochs. Every process counts them, and writes nothing else until half of the nodes are there.
- A process that finds something missing writes an *objection*, and raises the fence in the same transaction. The objection is in the old copy
  and not in the true one, so putting the newest data back removes it, and nobody has to clear anything.

A new lease holder finds the witnesses already there, so an ordinary failover waits for nothing more than one read. The price is paid when the store
elects a leader, which we can't tell from a restart: splits and failovers then wait until half of the nodes have reconnected.

| how many witnesses | verdict |
| --- | --- |
| All nodes | One dead machine would stop the cluster at every election. |
| More than half | Two of four nodes could no longer recover what they hold. It is used only just after a complete backup, so that the old and the new store can't both find enough. |
| Half, rounded up | Chosen. Gossip brings every commit to nearly all nodes within a second, so any half has it. |
| Half, or one node on each of most machines | The simulator at once found two stores that were both confirmed. It is kept only for a cluster in which one machine runs most of the nodes, and would otherwise take the cluster with it. |

We also considered letting an unconfirmed lease holder commit, and only keeping it from closing logs. Then a version number could get two meanings, and the nodes
that had marked the second would object to the true store when it came back.

## Moves and copies

A restore retires the store that the backup came from, before it writes anything. If that store is away, two things still keep a process from using
both: it takes no table from its peers until its own store has passed the check, and it checks again whenever it is admitted. A log that a partition
relies on is never closed as empty because its chain is missing.

A copy of a store has the same contents as the original, so only its address can give it away. The store lists the addresses under which the cluster
has used it, and a process that names mostly others refuses it, unless it already has a witness. We could have given such a store a new identity
automatically. We didn't, because a copy and a store that has really moved look alike, and only the operator knows which one it is.

## Topics that moved in the lost history

After a restore or an accepted loss, the table looks for a range in the log of the node that had it at the time of the snapshot. If that node gave the range away
later, its last checkpoint leaves the range out. In 33 simulated runs with 10 s of busy splitting after the snapshot, 593 of 1,139 such topics came back empty.

| option | verdict |
| --- | --- |
| Replay all that retention has kept of the log. | It needs no new record, but could read a week of appends. Not built. |
| Put the table's version in each entry's header, and end every log at the first lost version. | It gives a consistent cut, but throws away later records of all the topics that never moved. Not built. |
| Have the writer log its hand-overs, and repeat the last 1,024 in each checkpoint. | Chosen. An heir that finds one that its table lacks replays the log once more, up to that point. Within one epoch that never happens. |

The mend has four parts. The table shows how many seeds of `RollbackSimulationTest` lost older records with one part taken out. A run ends soon after its tenth failure, so the totals differ.

| part taken out | seeds that failed |
| --- | --- |
| Replaying up to the hand-over | 24 of 84 |
| Repeating the hand-overs in checkpoints | 22 of 90 |
| Remembering adoptions that the table had recorded, and then lost | 11 of 374 |
| Passing over an adoption whose source's log is cut short | 13 of 327 |
| None | 0 of 100,000 |

We missed the last part. An independent review took a backup between a cutover and its seal, while the source moved to a new ledger. The destination's adoption then pointed
beyond the end of the source's log as the backup knew it, and 4,742 of 43,066 older records couldn't be read. The simulator couldn't show that, because its logs had no ledgers to lose. They now do.
The review also found that one unreadable range held up the heir's others, and tightened the simulator's check of which entries may be replayed.

On five real nodes under load, with a split, moves, a merge, a drain and a killed node after the backup, that review read back all of about 27,000 older records in each of three runs, one of them on stock
BookKeeper. With the second replay turned off, it lost 5,846 of 32,221. Those runs and the backup at a cutover passed again with the last part added.

## Measured

The review's mistakes are played on real processes by its own scripts, which we didn't change. They passed three times of three on `6b53acf`.
Before that, the late mounts sometimes left the cluster stuck, which was [a race in admitting new disks](identity.md#when-a-disk-is-new).

The checks cost no time that we could measure. The table has three alternated runs of `c0ff88a` and of `12e217f`, on one otherwise idle machine with 32 cores. Every run read all its records back.

| workload | figure | before | after |
| --- | --- | --- | --- |
| hot-split | worst second's p99, ms (limit: 25) | **38**, **32**, 24.6 | 16, 13, **38** |
| | other topics' p99 rose by more than the limit of a fifth | in two runs | in one run |
| | pause at the hand-over, ms | 8.6, 5.7, 7.9 | 6.9, 5.6, 7.2 |
| | time for the split, s | 0.57, 0.52, 0.44 | 0.67, 0.49, 0.60 |
| | servers' cores | 10.3, 9.2, 10.4 | 10.5, 8.6, 10.3 |
| quick-failover | worst wait for a frozen owner, ms | 518, 481, 449 | 522, 461, 522 |
| | worst wait with the lease holder killed too, ms (limit: 600) | 578, 582, 578 | 590, 514, 553 |
| full-restart | worst second's p99, s | 14.4, 15.4, 16.4 | 12.6, 14.2, 15.4 |
| | worst wait, s | 21.2, 23.1, 23.2 | 21.1, 22.7, 23.5 |
| | time for the split, s | 25.6, 34.5, 27.0 | 23.8, 26.4, 26.7 |

We claim no gain from these. Both versions missed hot-split's limits in some runs, and in the two worst the load generator itself was 34 ms late, so the whole machine probably stalled. We didn't measure that.
One thing did change in full-restart: nodes that are cut off from the store no longer join until they reach it, so they are evicted and others inherit their partitions.

## What we had wrong

- **We let a lease holder commit once its own marks matched.** Modelling the protocol for the simulator showed a holder that was paused when the snapshot
  was taken, and came back first. Its fence and its version both fitted the old store. Every attempt to commit now waits for the witnesses.
- **We counted witnesses against the process's own table.** One that lagged could count on fewer nodes than the store's table does. So could a newer
  one from the lost history, which took 17,563 seeds to find.
- **We dropped older marks for as long as a process believed itself connected.** It takes seconds to notice a dead connection, which was time enough for a peer to replace the evidence.
- **A process exited for a new epoch before it had marked it.** With an old store in its configuration it would have done so for ever, without objecting.
- **We protected the true volumes only from a store with another id.** Snapshots have the same id. An independent review saw that the newest volumes, put back one at a
  time, would each be cut to follow the old quorum, which destroys the last copy just as the operator does what our message asks. A member now compares tables before it follows.
- **We counted only live nodes after a move.** Stopping a cluster one node at a time leaves few of them live, and the review had one node of three confirm an old store that couldn't be
  retired. A complete backup now makes both stores count all nodes.
- **We believed the operator that a store had moved.** The review declared a copy to be moved, and the copy then got production's nodes to object to their own store. The old addresses are now asked first.
- **A new epoch resumed the copies of its splits.** The simulator lost appends that were acknowledged *after* the loss had been accepted, because a copy's cursor had been
  advanced by the lost history. Such splits are now aborted. Restoring a backup had the same hole.
- **We took emptied topics for a part of the loss that an operator accepts,** and at first only documented them. Their records were older than the snapshot, and still on disk.
  [The mend](#topics-that-moved-in-the-lost-history) is above.
- **A session could be locked out for good.** ZooKeeper turns away a client that has seen a later transaction, and the client goes on trying. A session that has been
  without a connection for two leases is now replaced.

## Drained nodes in the simulation's precondition

With 4,000 seeds instead of 400, two simulations failed about once in 900 seeds, at 5ad369d too: `RollbackSimulationTest#putting*` ("table version 35 has two
meanings") and `SecondStoreSimulationTest#only*` ("a copy of the store took Commit"). The first guess was a hole in `WitnessQuorum`. In each of the four traces that
were read, a node had been drained and owned nothing.

Since 196869a3 the quorum doesn't wait for such a node, because it may be switched off. The simulations still counted it when they decided what to expect.

- With two stores, the test predicted the wrong winner. Only one store changed, which is the promise.
- With an older store, three of five nodes remembered more, but one of the three was drained. The other two of the four undrained nodes were half, and confirmed the store. That is
  the documented limit, in which half of the nodes never saw the lost changes and the rest are away.

Making the quorum count drained nodes again would satisfy the old test, but with two of five drained and switched off, one dead machine would then stop the cluster.
So the tests now leave drained nodes out in the same cases, and the rollback test waits until most nodes have evidence by both counts. All seven scenarios passed 4,000 seeds after that.

That was the wrong choice, and [it was undone](bugs/older-store-passes-weaker-checks.md). A drained node that is switched off while the cluster runs is buried within seconds, and isn't counted either way.
