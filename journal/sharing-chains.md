# No node reads every chain

## The problem

A cluster has a chain for each incarnation whose records are kept. With 1,000 quiet nodes and a month's retention, that is 1,000 chains of 58 KB, and each full restart adds 1,000. Four things on every node read all of them, or nearly all:

| who | when | why |
| --- | --- | --- |
| `ChainFollower` | at the start, after each failover that the node inherited from, and every 15 minutes | so that [reads go on without the store](bugs/reads-need-store.md), and [no start goes back](bugs/start-goes-back-after-move.md) |
| `Scrubber` | every 15 to 45 minutes | to find its copies that are due |
| `DiskSweeper` | at each of retention's passes | to see which of its ledgers have expired |
| the check of the store | at the start, with a listing of all logs for each | to see that the store knows the newest ledger of each writer on the disk |

The last two look only at what is on the disk. We first took them to be cheap for that reason. But ledgers are placed at random, so after a month a disk holds ledgers of three quarters of all writers.
By arithmetic, a restart then has 1,000 nodes read about 100 GB from five store members. That size was never run.

## What was chosen

**Nodes share the chains out, and lend them.** Each log has five followers among the live nodes, on three machines at least, which it picks by a hash (`Followers`). A node also follows its own logs and the sources of what it is being given. A reader
whose store hasn't answered in 200 ms asks the followers and the writer (`BorrowedChains`). In a cluster of up to five nodes everybody still follows everything. A borrowed chain is kept apart from those that came from the store, and
only readers see it, so no peer's word can delete, repair or write off anything.

**A peer can settle an heir's doubt.** An heir may give a log's start only from a chain that was read after the failed owner was fenced. Followers read their share again whenever a node comes or goes, and say up to which version of the table their reading is current.
The heir believes one that is current for its own table, if that table has no log left to bury. The followers wait for a random time first, of up to 10 ms for each node, so that the store serves the failover before them. Repair's rescans keep the same distance.

Independent testing found that too strict: while the store was away and any dead node awaited its burial, an earlier heir gave no start at all, so new consumers couldn't begin. A node now also remembers the
first table with nothing to bury since it last took anything over, and believes a reading that is current for that one.

**The sweep asks about old files, and about 32 other logs in turn** (`Rotation`). Only an old file can be deleted, so no room is freed later than before. Every deletion still needs the store's word about that ledger, as before.

**The scrub remembers when each log's next copy falls due** (`ScrubAgenda`). It reads those chains, 32 others in turn, and after a start a sixteenth of those that it doesn't know yet. So after a start a copy can be up to about eight hours late.

**The check of the store takes the 32 writers that wrote to the disk last** (`RecentLedgers`), and the three ledgers with the newest table versions. It lists the logs once. A store's history is one sequence, so a store that lacks a ledger lacks all that joined later.
The marks rest on the same argument, with three ledgers. The new check misses what the old one found only if repair has since brought ledgers of 32 other writers, in later files, and the marks lack the ledger too. That ledger's other two disks must miss it as well.
This part [was undone](bugs/older-store-passes-weaker-checks.md) for that reason.

## What else was considered (argued, not built)

| option | why not |
| --- | --- |
| recording which logs each partition points into | it is new stored data that must survive splits, merges and replays, and no older cluster has it |
| finding that out from the topics' indexes | it reads index nodes for millions of topics |
| watches on every chain | each start still reads them all, and the store keeps a million watches |
| giving each writer a fixed circle of 32 bookies | It cures the last three readers at their root. But a node that writes a hundred times the average would give its circle four times the average to store. |

## Limits

- A disk that is over the size limit still reads the chain of every log that has entries on it, because it has to order all of them by age.
- With `log.engine=bookkeeper` every node still follows every chain. It must open a ledger before the metadata store goes away, so a borrowed chain is of no use.
- An older version lends nothing. While most of a large cluster is still old, a new node may be unable to read an unfamiliar log without the store.
- Without the store, a log can't be found if its writer and all five followers are down too.
