# Store members with old, empty and damaged disks

## The problem

ZooKeeper believes its disk. Say members 1 and 2 commit something while 3 lags, then 2 comes back from an old copy while
1 is cut off. Members 2 and 3 elect a leader that lacks the commit, and the ring's version goes backwards. With our guard
taken out, real members formed that quorum, with three members and with five; so did an empty member with a lagging one,
and three empty members founded a new store (`StoreDisksTest`).

## What we do: distrust every start

An old disk can't be told from a good one, so every member is wary until it has caught up with a leader once (`ElectionGuard`).

1. It asks every member, on a port of its own, for its epoch, its last transaction, and whether it has caught up since
   it started.
2. It stays out of elections until the answers are conclusive (`StartupPoll`). Empty members don't count, one restarted
   member is assumed to be rolled back, and a majority must be left. If every member has answered, a majority with
   data is enough, since there is no better copy to wait for.
3. After an election it leads or follows only if the members that are not ahead of the winner are conclusive by
   themselves. It also takes on the highest epoch that anybody has promised, which an old disk would have forgotten.

| members | goes on by itself with | tolerates |
| --- | --- | --- |
| 3 | two that kept running, or all three | one old, empty or damaged disk |
| 5 | three that kept running, or any four with data | one old disk; or two empty or damaged ones |

`StartupPollTest` tries every combination of nine fates for each of three and of five members, with one bad disk at most.

**When it waits**, it logs every five seconds which members it is waiting for. If they are gone for good, an operator
creates the file `store/accept-loss` in each waiting member's `data.dir`. The member uses the file up, appends what it
knew to `store/accepted-losses.txt`, and follows the best copy that it can see. The file is ignored and deleted at a
start, so it can't come back with an old disk.

**Founding** takes `--found` on every member, and every member empty. A leftover flag on a wiped member does nothing.

**A folder that can't be read** is renamed `damaged-TIME`, and the member joins as an empty one. A file that [can't be opened](bugs/member-cannot-open-files.md) stops the start instead.

## Options

| option | why not (argued, not built) |
| --- | --- |
| `zookeeper.db.autocreate=false` | keeps an empty member from voting, but not an old one |
| a boot counter that the other members remember | misses a rollback within one boot |
| set the data aside at every start, and join empty | copies everything at each restart, and a power loss needs a second mechanism |
| start as an observer, then reconfigure | needs a quorum to change the configuration, and there is none after a power loss |

## Measured

Each member in its own JVM, a nearly empty store, loopback, a lightly loaded 32-core machine. Three rounds each with three
and with five members; the ranges cover all six.

| event | until the members that are up serve |
| --- | --- |
| all killed, timed from starting the JVMs | 0.75 to 0.86 s |
| the leader killed | 0.35 to 0.37 s |
| one member restarted | 0.42 to 0.50 s |
| the leader frozen (until another leads) | 2.33 to 2.36 s |

The hard case was also played with real processes under 1,000 appends a second: the leader cut off for 12 s, and a
follower restarted from an old disk meanwhile. The other two waited and said why, the store served again 2.6 s after the
cut healed, and no append waited over 114 ms in that run.

A frozen leader is given 2 s, because the same limit bounds a slow fsync.

## What we had wrong

- We took a file that loads for a file that is whole. Each start begins a new log file, and ZooKeeper takes an older
  file that was cut short for complete and reads on in the next. The member then claimed the newest transaction and
  served a store with no table in it. A member now takes a snapshot when it has first caught up, so only the newest file
  matters, and damage there is a rollback. `anOlderLogFileThatWasCutShortLeavesNoHole` fails without that.
- ZooKeeper doesn't sync most snapshots, and refuses to start with logs but no snapshot. One power loss soon after
  founding could do that to every member. We sync every snapshot, and the folder. This is reasoned, not tested.

## A restore that loses its connection

A restore with `--accept-loss` raises the table's version by a million, one write at a time. In one build that had taken 68 s when the connection was lost, and the
command failed. It now reads the version again and goes on, until it has made no progress for 60 s. We didn't lengthen the session's timeout, which only makes the
loss rarer, or skip fewer versions, which is the safeguard itself. We don't know why that connection was lost. The restore's other steps still fail on a lost
connection, and the command can then be run again.

## Members that know their store

### The problem

The rules above assume that all members agree on who the members are, and hold copies of one history. Three mistakes broke that:

- A member whose `store.members` listed only itself was its own majority. It raised its epoch alone, and later won an election with an old table.
- With the volumes missing and `--found` left in place, the members founded an empty store. Each real volume that came back then cut
  its log to follow that store. We compared cluster ids, but a store without a table has none.
- Snapshots of all disks, started at other addresses, ran as a second copy of the store.

### What we do

Each member keeps a record among ZooKeeper's files, so that it is copied and lost with them: a random store id, its own id and the member list.

| when | check | class |
| --- | --- | --- |
| before ZooKeeper starts | The configuration fits the record. One address of three or five may differ, which is how a member is replaced. | `ConfigCheck` |
| in the startup poll | Members with another store id, or a list of another length, count as absent. No other process answers for this member's id. | `StartupPoll`, `ElectionGuard` |
| after every election | The winner has this member's store id. A member that has caught up polls everybody only after an election that led nowhere, and stays out while most are foreign. | `ElectionGuard` |
| once connected to the leader | The leader still has that id. An empty member records it now, before it takes any data. | `ElectionGuard` |

The last check is there because a member can be paused for any time between an election and its first message to the winner.

| option | why not (argued, not built) |
| --- | --- |
| keep the id in a znode | ZooKeeper cuts a follower's log before the follower can read the leader's znodes, and a new store has none until after its first election |
| derive the id from the member list | a store that is founded again at the same addresses gets the same id, and replacing a member changes it |
| exit on a wrong configuration | the node in the same process would stop too, although it can use the other members |
| poll everybody before every election | a frozen leader would add the poll's timeout of 500 ms to its replacement |

### What needed more than the first design

- **Two foundings can both leave a record.** A founding leader may write its first epoch and stall, after which the others found the store
  under another id. It would have refused them for ever. A member that has no transaction, and sees a majority of another store ahead of
  it, now counts as empty.
- **Asking the winner would have been slow.** An answer includes the last logged transaction, which ZooKeeper finds by reading its whole newest
  log. `MemberFiles` now remembers it from the last commit.
- **A member with a wrong id can't listen,** because its address in the list is another machine's. So a refusing member starts no ZooKeeper, and
  answers polls only if it can.
- **Members without a record must agree on an id** even if their leader dies halfway. They take the id that another member has recorded, or else
  derive one from the table's cluster id.

With three members in one JVM on loopback, without TLS, a stopped leader was replaced in 229 to 263 ms with the checks of the winner, and in 225 to 433 ms without them
(ten rounds each, with medians of 238 and 231 ms). With TLS each check is a handshake, which we haven't timed.

[The runbook](../docs/operating/runbook-store.md#a-store-member-that-refuses) lists what is still not detected.

## A folder that changes under a running process

When a volume was mounted over a folder in use, the process kept writing to its open files beneath the mount, and opened others by name on the
new volume. Acknowledged records were served as missing. `FolderGuard` compares the device and inode of the folder, its lock and its main
subfolders every 50 ms, and halts the process when one differs or is gone. The restarted process has an old or empty disk, which we already handle.

It keeps each folder open, since a deleted folder's inode number could otherwise pass to its replacement. We didn't use inotify, which reports no event for a
mount over a folder, or a check before every write, which costs a system call for each. So a process may go on for about 50 ms after the change.

## The price, and what is not covered

- With three members and one gone for good, a crash of either of the others stops the store until an operator acts. [A clean restart](clean-restarts.md) doesn't.
  Five members don't have this weakness.
- Two old disks at once can lose commits. If all the members are rolled back, only a coordinator that has kept
  running notices, and refuses to lead.
- Damage to both the newest snapshot and an older log file of one member can still leave a hole.
- None of this applies to a ZooKeeper ensemble of the user's own.
