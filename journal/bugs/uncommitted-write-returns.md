# A store member kept a write that was never committed, and acknowledged records were lost

Status: fixed.

Found by an independent tester of the core. The store's leader logged a node's move to a new ledger that no other member got, was elected again, and was
killed before anybody followed it. It rejoined with that write in its tree. The node read it there and wrote to a ledger that the true chain lacked, and 50 of 75 acknowledged records were lost.

**The cause.** ZooKeeper's dirty snapshot (ZOOKEEPER-1549). An election's winner takes a snapshot of all that it has logged, and may send it on, before it has a quorum.
The next leader tells it to cut its log back, which leaves the snapshot. Digests that don't match are only logged.

**The fix.** A member that joins a leader is always sent the whole tree. It saves that, and deletes its other snapshots and its logs, before it counts (`MemberDatabase`).
Reading ZooKeeper's code showed more ways to go wrong, none of which was seen on real processes:

- A follower that rejoins gave up proposals that it had acknowledged in the same term. The leader now waits until its tree holds them (`PatientLeader`).
- At the end of a term two threads apply transactions, and could put an older value over a newer. Each is now applied once.
- A late thread could save a tree that had been dropped, and after a transfer that broke off a member answered polls from an empty tree.
- A snapshot that failed half way got its final name.

A member whose tree doesn't match a transaction's digest now stops serving, and takes its leader's tree. It doesn't lead until then, unless an operator creates
its `accept-loss` file. If the leader's tree is the wrong one, and its own digests agree with it, the followers take that.

**A ZooKeeper of your own** has none of this. Watch `digest_mismatches_count`, and empty a member that reports any. The client now closes the way by which the tester lost records.
A process remembers each write of a chain whose connection broke (`UnansweredWrites`), and before it changes that chain again, it looks whether it has read such a write back.
If so it sends the write again, with the same conditions. That lands if the store's leader lacks it. If it is refused and a new read still shows the write, the leader has it but
its followers may not, so the process writes the chain once more. Only then is a writer told that its ledger has joined.

**Commits.** Before a process reads commits over a connection, it has the store's leader check the table's version that this member shows (`MemberAgreement`). That finds a false commit until the true one of
that version is made. The true one begins a new lease holder's term, so from then on the member lists a term whose first commit is another's, which is checked too. A process that finds either logs an error and
moves to the next member.

What stays open, and why the defences that were tried in the client don't close it:

- *Trusting a read only after a write of one's own.* With three stock members, Cleave reads a commit at one that the other two lack, even after a write that went through a quorum in
  the same session. The member isn't behind. It applies every later transaction on top of the wrong tree.
- *Having the leader check the version that was read.* This is now done for commits, and a test shows that it passes if the member with the false write leads. Everything that a client can ask of that member
  is then answered as if the write had been committed. If the commit vanishes at the next election, the processes that saw it treat that as [a store that went back](older-store-unnoticed.md).
  Chains would need the check for every log, by every process, after every election, and it would fail in the same way.
- *Writing again what another process wrote.* By reading, that could put a false node over the true one on every member, since a commit and a chain's first write are created once, and both have version 0.
- The same goes for a process's own first write of a chain. Sending it again works at a follower, but not if the member that has it leads, or if another process has created the chain meanwhile.

**The cost.** Every election and every rejoining sends the whole store to each follower and writes it there, which gets 10 s at first and [longer after a failed attempt](full-store-never-elects.md). [For 148 MiB it took 2 s](slow-syncs-prevent-elections.md).
A write of a chain that landed but whose answer was lost costs two more writes and a read, with any store. The check of commits costs one write and three rounds of reads for each connection.

**The test.** `StoreCopiesTest` and `MemberSnapshotsTest`. `OwnZooKeeperTest` has the client's defence against three stock members, and shows what is open.

**What was run.** The tester's script passes, with and without its control. `StoreCopiesTest` fails without the fix. `MemberSnapshotsTest` needs the new classes, and was run only with them.
The four cases of the client's defence fail without it. They run real ZooKeeper members in one process with staged files, and weren't repeated on separate processes.
The two cases of the check of commits fail without it. It was also run with three stock members and three nodes as separate processes, from staged files. Before, a node read the false commit and then barred
the store. Now the node that met that member left it, and the cluster was healthy, with all 288 records.

**How it ended.** What stays open above can't be closed by a client, so [a stock ZooKeeper is now refused](../own-members-only.md), and the client's defences are gone.
`StockZooKeeperTest` took the place of `OwnZooKeeperTest`. It stages the same false commit and false chain on stock servers, and requires that neither is read or backed up.
