# Bookies distrust every start

## The problem

A node may come back with an empty disk, or with one that was rolled back. Nothing on a disk can show the second. Such a
bookie has forgotten two things.

- **Entries.** Recovery stops at the first entry that two bookies lack. A forgetful bookie and a lagging one would cut
  off entries that were acknowledged.
- **Fences.** A forgetful bookie and one that missed the fence would give a deposed writer its two acknowledgements.

We knew from reading BookKeeper's source. `BadDiskTest` now stages both.

## Options

| | why not |
| --- | --- |
| BookKeeper's cookies | They catch an empty disk, but not an old one. |
| A count of starts, on the disk and in the store | It misses a rollback to earlier in the same run. |
| BookKeeper's limbo, forced at every start | It needs the store before the bookie can start, and doesn't fence closed ledgers again. Recovery needs two definite answers and limbo ends only after recovery, so a power loss is a deadlock. |

## What we chose

A ledger's id begins with the table version that its writer saw. A process learns the version at which it joined. Any
ledger with a lower version may be older than the process, and any other can't be. For the older ones, and for all
until it has joined, the bookie refuses the writer and says "unknown" instead of "no such entry". That is one comparison,
with no list of ledgers, no store and nothing on disk. Fences no longer need to be durable at all.

Writers see the restart in the table and move to a new ledger, so a ledger is open with a distrusted bookie only briefly.

Closing a log judges each entry by `Verdict`:

- If any bookie has it, it stays, and is written back to two before the end is recorded.
- It is absent if two trusted, fenced bookies lack it.
- It is also absent if all three lack it, trusted or not. It would have been on two disks, and we tolerate one bad one.
  This is what lets a cluster recover from a power loss by itself.
- Otherwise closing fails, names the bookie that it waits for, and is tried again.

An entry with a bad checksum counts as "unknown". A read error that might pass counts as no answer.

## The price

- After a full restart, a log waits for all three of its bookies. If a machine never comes back, the operator starts its
  nodes elsewhere with empty disks. That is the one bad disk, so nothing acknowledged is lost
  (`DisksIT.aFullRestartWaitsForALostNode…`). The wait can't be designed away. Say that two restarted bookies lack an entry
  and the third is silent. Either the entry was never acknowledged, or it was saved on the silent one and on one that has
  been rolled back. The two look the same, and in the second only one disk is bad, so the entry must be kept. Only an
  operator knows that the silent disk will never answer. We don't read that into a drain, which is also used on a node that
  is merely down, and can be undone. Tried by hand with one of four machines lost: half of the partitions waited, a drain
  changed nothing, and an empty stand-in with other ports and another node's `node.machine` brought all records back.
- The same wait meets a cluster of three machines when one is down and a second is restarted (`SecondRestartIT`). An
  independent review found it missing from the documents. We considered leaving an evicted bookie out of new ledgers. The one
  bookie that kept running would then be enough to rule an entry out, which is safe. We didn't build it, for two reasons. A node
  that is evicted because only the coordinator can't hear it still has a working bookie, which today lets the others survive a
  second loss and then wouldn't. And where the three machines also run the store, as in the deploying guide, the restarted
  store member waits for the missing one anyway. [Standby copies](standby-copies.md) have since ended this wait for the logs.
- Two bad disks in one open ledger can lose its newest entries. If one was rolled back, nothing can tell. Two empty ones have
  since been made to wait: see [identity](identity.md).
- A machine rolled back together with its memory, so that the process never restarts, is not covered.

## Damaged and full disks

A damaged frame costs one entry, and a damaged index is made again from [the files](bookie-files.md). A bookie never starts
empty by its own choice: a port in use or a full disk can strike every node at once, and three empty bookies would agree that
a log is empty. So any other failure, such as a file that the disk refuses to read, stops the start with an error.

With 1 GiB (or 5%) of its disk left, a bookie turns writers and repair away, and still serves reads and recovery. If the
disk fills up all the same, the bookie stops, and its node with it.
