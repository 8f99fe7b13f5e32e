# Retention

## The problem

Records should go after `retention` (7 days), and their disk space with them. A wrong deletion is the one mistake that
nothing can repair. And a topic's records are scattered over the logs of every node that has owned it, between other
topics' records and the checkpoints that an heir needs.

## What may go

Only whole ledgers, oldest first, and only if both of these hold.

**All of it is old.** Retention dates a ledger when it first sees it ended. We could have read the time from its last
entry, but then one writer with its clock in 1970 would lose everything at once. Dating takes the later of two clocks,
the node's and the store's, and expiry takes the earlier. So it takes two wrong clocks to delete early. (A node that
shares its machine with the store's leader has only one.)

**No replay can need it.** A live log keeps everything from its last durable checkpoint on, and only its own writer says
where that is. Any other log is kept whole until the table shows it buried, and named by no lineage and no open split
(`Table.mayReplay`). That never turns true again, so a stale table only keeps things longer. Checkpoints used to follow
the log's growth alone, which would have let an idle node hold its last records for ever. Now one is also written when
the last is an eighth of the retention old, or an hour. Ledgers and bookies' files end at the same age.

## Record first, delete later

The node that repairs a log also drops its ledgers from the chain. Nobody tells the bookies. Each looks at what its disk
holds and asks the store about that, so one that was away needs no special case.

BookKeeper's collector deletes whatever its metadata doesn't list. We wanted the opposite: a bookie deletes only what
the store *says* has gone, so a stale read or a wiped store deletes nothing. A chain says so by its first ledger's id,
since ids only rise. When a spent chain is removed, one number for each node says how far its logs are gone.

That number also keeps the fence alive. A writer that slept until its chain was removed would otherwise find no chain,
take its log for new, and acknowledge appends. Creating a chain now checks the number in the same transaction. A bookie
likewise refuses a writer any id up to the last it deleted, and after a restart it refuses all old ids anyway.

A bookie's file mixes ledgers, and goes when they all have. There is no compaction, since ledgers that were written
together expire together. The file is unlinked while open and then shortened by 2 MB every 10 ms, because
[deleting a large file stalls fsyncs](engine.md). The step is taken from those figures, and was not measured again.

## Where a topic starts

| option | why not |
| --- | --- |
| keep the start in the metadata | Every expiry would touch most topics, on nodes that don't know of it. |
| hide records by their age | A reading node with a wrong clock would send consumers past good records. |
| search by halves for the first readable batch | Logs expire separately, so a topic can have old records beyond a gap. A consumer sent back to those meets the gap again, for ever. |
| **the offset after the last expired batch, found when asked** | chosen |

Each index pointer has one bit for "something below me is in another log". With it, the search reads nothing if nothing
has expired, and otherwise one node a level for each hand-over. `TopicStartTest` compares it with brute force.

Only a chain can say "expired". An entry that no bookie has is a storage error, which clients retry. A reader behind the
start gets OFFSET_OUT_OF_RANGE together with the start; other answers leave `log_start_offset` at -1, for unknown. A
node may go on serving expired records until the bookies have deleted them.

## What else is bounded

| | bound |
| --- | --- |
| the table's history | `table.history` commits (50,000), trimmed at every 256th |
| chains | the ledgers of one retention period; none once a closed log has expired |
| producers' state | 10,000 for a topic, and each is [forgotten after an idle day](producers.md) |
| the store's files | three snapshots and their logs, with a snapshot every 10,000 to 20,000 writes |

## An hour

    CLEAVE_SERVER_OPTS=-Dzookeeper.snapCount=2000 CLEAVE_NODE_OPTS='-Xms64m -Xmx256m -XX:SoftMaxHeapSize=128m' \
      ./cleave lab soak --dir /dev/shm/soak --for 1h --retention 2m

One run, on 16 cores of a very busy machine, with the data in memory, so it says nothing of waits. Four nodes took 2,000
appends of 200 bytes a second on 2,000 topics, 7.2 million in all. There were 657 splits and merges, and one node was
killed five times and left down for three minutes. The table kept 256 commits and the store took snapshots ten times as
often as usual. With their defaults, neither would have reached its bound within the hour.

Every append got the offset that it should, and live readers of 200 topics got every record in order. Each minute, 100
topics were read from start to end. None had lost a record early, and none held one older than 140 s.

Means, with the highest in brackets. [Every sample](retention-hour.csv) is kept.

| | minutes 6-20 | 21-40 | 41-60 | level? |
| --- | --- | --- | --- | --- |
| four nodes' disks, MiB | 464 (526) | 477 (531) | 484 (541) | nearly |
| a node's live heap, MiB | 19.2 (19.3) | 19.3 (19.4) | 19.4 (19.6) | nearly |
| a node's resident memory, MiB | 385 (391) | 384 (391) | 389 (394) | yes |
| the coordinator's live heap, MiB | 9.8 (10.0) | 9.9 (10.1) | 9.9 (10.1) | yes |
| a store member's live heap, MiB | 8.3 (8.8) | 8.5 (8.9) | 8.6 (9.1) | nearly |
| a store member's disk, MiB | 2.5 (3.2) | 4.4 (4.8) | 4.5 (4.8) | from minute 24 |
| nodes in the store | 381 (518) | 400 (508) | 379 (503) | yes |

Two heaps creep by about 0.1 MiB in twenty minutes, and an hour can't show whether that stops. For nodes we suspect
BookKeeper, which remembers each deleted ledger for a week, but didn't check. The disks' mean rose by 4%, far less than it swings
with each restart. A bookie's index had 5 MB at the end and may account for that, but wasn't sampled.

Once, as it restarted the node and ordered a split, the lab's own thread stood still for 46 s. Appends went on. It didn't
happen at the other four restarts, and we didn't find the cause.

## Limits

- There is one age for the cluster, and no limit by size. Each log goes by the setting of the node that keeps it.
- A backup of the table that is older than the retention names checkpoints that have gone, and can't be recovered from.
- A topic's metadata stays after its last record has gone, which is why offsets never restart. Deleting it frees that.
- The file that a bookie is writing ends only with its next entry, so a drained bookie keeps its last one.
- A chain is one node in the store, which takes under 1 MB: by arithmetic, some 15,000 ledgers, or 60 TB in one log.
  Hourly ledgers would fill that in under two years, so beyond a retention of 170 days a ledger spans longer.
