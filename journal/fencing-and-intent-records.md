# Fencing and intent records

## The problem

A coordinator can be frozen between deciding and writing, for longer than any lease. So no check that it makes on
itself can help (etcd-io/etcd#11456), and a version check alone doesn't either: the successor may not have written yet
(KAFKA-6082). A coordinator can also die half way through a split, and whoever comes next must know what was under way.

## What we do

**The store checks.** The fence is the data version of one ZooKeeper node, and the table's version is that of another.
Every write is one transaction: check the fence, raise the version from the expected one, create the commit. Taking the
lease raises the fence in the transaction that creates the lease's ephemeral node. `TableWriter` compares nothing itself.

**An intent is part of the table.** A split's record and an evicted incarnation are changes like any other, committed
before anything moves. CUTOVER and ABORTED exclude each other because both would replace the same version. A new holder
loads the table and does what it says; there is no separate recovery path.

**A lost answer is settled by sending the same commit again**, until the store says yes or no. All copies expect one
version, so at most one lands. If the answer is no, the commit at that version is read and its id compared. That read
is not stale, because a rejection is ordered by the store's leader like any write. No decision is made in between.

**A holder doesn't take its own word for being deposed.** When its session has ended, a node has refused it, or gossip
names a successor, it sends its next write under the old fence, on a new session. If it has none, it writes an
empty commit. Then it sends a message to the nodes. It logs both refusals and steps down. This puts the fence
to work at every lost lease, so a broken one would show at once. While it can't reach the store it sends nothing, so
that nodes go looking for a successor, and that time counts against neither nodes nor splits.

**Seeding** is the same transaction, with the table's nodes created in it. An empty store doesn't prove that there never
was a ring, so a process whose disk has a cluster id never seeds, and nobody does until all of `cluster.peers` have said
that they have none. A coordinator also refuses to lead if the store's table is older than one that it has heard of.

**Storage** is one node for each commit, the last 50,000 kept, and a snapshot every 256 commits in chunks of 128 KiB,
written on another thread. A pointer is switched once all the chunks are there.

## Options

| question | chosen | not chosen (argued, not built) |
| --- | --- | --- |
| where the fence lives | a node's data version | a number in the table's bytes, which the store can't compare; the lease node's existence, which can't tell two holders apart |
| settling a lost answer | resend the same commit | read and see, which can be stale and doesn't bar a late arrival; an empty barring commit, which costs a version and throws the decision away |
| 400 candidates | all watch the lease, and wait up to a millisecond for each rival before trying | ZooKeeper's queue of sequential nodes, where every dead or frozen candidate ahead costs up to another lease |
| a restarted holder | takes over a lease in its own name at once | waiting for the old session, which costs a whole lease after a full restart |

## Measured

400 candidates, each with its own session and sockets, in one JVM with a three-member store and 4,096 partitions, on a
busy 32-core machine. Five times the holder was stopped tidily. A successor led 35 to 82 ms later, the fence rose by one
each time, and the store saw 7 to 10 transactions, of which 6 are the release, the take, the first commit and its
snapshot. A candidate adds four threads to its process, the admin API's included, and loads no table of its own.

Each safeguard was removed in turn:

| removed | tests that failed |
| --- | --- |
| the fence check | `kafka6082_…` and `etcd11456_…` in `TableWriterTest` |
| the version check | `theStoreRejectsTheRightFenceWithAnyVersionButTheNext` |
| the seeding guard | `nobodySeedsUntil…` and `clickHouse91464_…` in `CoordinatorRoleTest` |

## What we had wrong

That last write first named the holder as leader again. When the whole store had been frozen for 10 s nobody else had the
lease, so it landed, and the lab's checker rightly objected to two terms with one fence. It is now an empty commit.

## Limits

- A holder that is killed costs a whole lease, unless the same process comes back sooner.
- ZooKeeper's versions are 32-bit, so the table can take about two billion commits.
- With `cluster.peers` empty, only the seeder's own disk guards against seeding a wiped store.
- A commit must be under 900 kB. The coordinator ends a commit at about 512 changes.
