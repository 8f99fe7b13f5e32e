# The append path, from the owner to the disks

## The problem

At 5ad369d, hot-split had a median wait of 4.4 ms and a worst second of 10 to 11 ms, on 6.2 server cores. The targets were 1.5 ms, 6 ms and 3 cores. A bare C server does
the same rates with three synced copies on 1.0 core at 1.7 ms, or on 1.4 cores at 0.8 ms. A stock consumer waited for two lingers, and a commit for two in a row.

**The waits fell, the CPU did not, and the targets for hot-split were missed.** [The last section](#what-is-in-the-way) says why, and [a later entry](cost-of-an-append.md) goes on from there.

A profile of the old path, on a busy 32-core virtual machine:

| threads of nine nodes | cores | wake-ups a second | µs for each | where it went |
| --- | ---: | ---: | ---: | --- |
| `bookie-sync` | 1.04 | 18,000 | 57 | write 25%, sync 24%, RocksDB 18%, answering 12%, `stat` 7% |
| `kafka-io` | 0.90 | 9,900 | 90 | half in system calls |
| `bookie-io` | 0.63 | 10,400 | 61 | waiting 28%, sending 19%, BookKeeper's decoders 17% |
| `node` | 0.60 | 6,000 | 100 | appends 32%, sleeping 16%, checkpoints 12% |
| `log-write` | 0.53 | 7,300 | 73 | sending 26%, waiting 21%, BookKeeper's client about 16% |

Every wake-up costs 60 to 100 µs, whatever it is for, presumably because the caches are cold by then. The owner's three copies of each batch hardly showed:
`Topic.store` and `LogWriter.append` were together 8% of the `node` thread with all their other work, or 0.05 cores. So we left them.

## The roofline

Nine threads of a C program each wrote 4 KiB directly and synced, at random moments, on an idle machine with one virtual disk (ext4 without a journal). These are the
middle of six runs.

| 5,500 syncs a second in all | median, µs | CPU, µs | sleeps | most syncs a second |
| --- | ---: | ---: | ---: | ---: |
| overwriting | 210 | 70 | 3.2 | 22,000 |
| the same with `O_DSYNC` | 235 | 75 | 3.2 | 22,000 |
| overwriting, with the four `stat` calls that look for other programs' writes | 280 | 95 | 3.7 | 16,000 |
| lengthening the file, with those calls | 540 | 150 | 5.0 | 11,000 |

The `stat` calls cost more than themselves. After one, the kernel gives the next write a fresh time, and this file system then writes the inode with the sync.

An append waits for half of the write that is under way and then for its own, so its least mean wait is 1.5 writes. Hot-split has two hot logs and seven cool ones. At 1,000 and 200 entries
a second they need up to 10,000 syncs, which is 1 core for the system calls alone and two thirds of what the disk can do. On one shared disk, then, more writes make each write slower.

## What was built

| change | what it gains by itself |
| --- | --- |
| **One thread in each bookie** reads, writes, syncs and answers (`WriterConnection`). | Two of a copy's wake-ups, and BookKeeper's decoders. `bookie-io`, which had 0.45 to 0.63 cores, is off the path. |
| **The node's thread sends the entries** (`AddLinks`), in BookKeeper's frames but without its client. | Two hand-offs for each entry. `log-write`, which had 0.36 to 0.53 cores, is gone, but its system calls moved to the `node` thread. That thread limits a hot owner, and we haven't timed its highest rate again. |
| **The index is written for 64 entries at once.** Whatever reads it writes the rest first. | Most of RocksDB's 18% of `bookie-sync`. Not timed alone. |
| **Completions clock the writes** (`WriteSchedule`). Each record in a usual entry takes 0.5 ms off the linger, down to a tenth of it. A write that takes over 2 ms is overlapped by the next. | A hot log writes 630 to 830 entries a second instead of at most 500, and the cluster about 3,300 instead of 2,200. That uses up what the rows above saved. |
| **Zeros ahead of writes of up to 56 KiB**, instead of 8. | A hot write took 1.11 ms instead of 1.40. Until files are reused, such blocks [go to the disk twice](write-amplification.md). |
| **A probe proves ownership**, over a connection of its own. | Stock clients, below. |
| **Large appends share the log by bytes.** | The flood, below. |

A lone append now costs the three nodes 5.7 wake-ups away from the disk, 49 system calls and 18 KB of heap. One among many allocates 2.3 KB. `AppendCostIT` holds those counts.
Of the 49 calls, 6 write and sync, 12 are `stat`, 12 carry the entry and its answers, and 10 wait.

Shorter entries also waste more of their last block. By calculation, a node with 10,000 appends of 390 bytes a second now stores about 2 bytes for each, instead of 1.55.

## The runs

Hot-split was cut to 14 s with one record of history, and ran on idle 32-core machines. **Each row is one run**, so differences under 0.3 ms or 0.5 cores mean nothing. The compilers take a whole
core in runs this short, and the old code [has had 6.3 to 8.2 cores](lone-appends.md) in such runs. The client still gathered for 2 ms, which was 1.4 ms of each median.

| on c4169235 and the reads of 045381da | median, ms | mean in the hot owner | its writes | syncs a second | worst second | cores |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| zeros below 8 KiB, on a disturbed host | 3.9 | 2.46 | 1.40 | 6,600 | 58 | 7.2 |
| zeros below 128 KiB, as in all further rows | 3.4 | 2.00 | 1.11 | 8,300 | 9.2 | 7.4 |
| **every copy at once, as shipped** | 3.4 | 2.01 | 1.10 | 7,400 | 10.4 | 7.1 |
| 0.25 ms off the linger for each append | 3.3 | 1.98 | 1.09 | 7,700 | 18.9 | 7.3 |
| no linger while a live reader waits | 3.3 | 1.91 | 1.04 | 7,300 | 8.7 | 7.0 |
| less inlining | 3.4 | 2.02 | 1.13 | 7,800 | 10.9 | 7.2 |

An ordinary second's p99 was 6 to 7.5 ms. The shipped limit for zeros is 56 KiB, which covers these entries and stops doubling the bytes before a disk is full of them. We haven't timed that exact limit.

An earlier series, without the zeros, had these. Its first three runs were on a disturbed host.

| | median, ms | cores |
| --- | ---: | ---: |
| a linger that is earned like a budget | 4.5 | 7.7 |
| the same, every copy at once | 4.3 | 6.9 |
| without the `stat` calls | 3.8 | 6.9 |
| half the budget | 3.7 | 6.5 |
| that, and at least 1 ms between writes | 3.5 | 6.6 |
| G1 instead of ZGC | 3.6 | 6.1 |
| only the quick compiler | 4.2 | 7.8 |

## What lost

**Syncing the owner's own copy in batches** (in cd737314, removed in 13efdf82). Two prompt bookies make an entry durable, so the third got 25 ms of entries at once, or all it lacked
as soon as another was a millisecond late. A lone writer then needed 2.3 syncs and 41 system calls instead of 3 and 49. We expected a quarter fewer syncs in hot-split too, and saw none. Probably the bookies
that hold a hot copy are so much slower than the rest that the rule seldom applied, and a bookie that is behind shares its syncs anyway. [That guess was wrong](cost-of-an-append.md#the-first-series).

**A linger that is earned like a budget.** A sleeping node doesn't see the appends that would earn its next write, so by reasoning it writes in bursts. The average of recent entries gives steady gaps.

**Dropping the `stat` calls** would save a quarter of each sync. They are how a node notices [another program's write](bugs/overwrite-within-a-write.md), and we found no way to ask less often that notices as much. They stay.

**Other options for the JVM.** Less inlining took 0.35 cores from the compiler and gave as much to the other threads. G1 may save half a core, but its pauses grow with the topics, and one run doesn't justify it. Only Netty's leak detector was turned off.

## Proving ownership without a write

An answer that stores nothing must still show that the log wasn't fenced when it was asked for. Full disks already did that with a probe, which two bookies answer from memory. Now every log of the built-in engine does.
All who ask in one turn share a probe, any later write does instead, and a busy log sends none. A probe that has no answer after 15 ms is followed by a write, because only writes make a log leave bad bookies. That clock decides only when to write.

A read of topics whose appends are all durable, and the check before a commit, also skip the open entry. They don't if it holds anything but appends and changes to groups.
Our first version let such a read overtake earlier ones that were ready too, which `HeadStartTest` caught.

Kafka's Java clients, with `linger.ms=1`, on three nodes and six partitions. The new figures are one run after a first round of warming up, and the others are from earlier runs on another such machine.

| median, ms | 5ad369d | now | Kafka without fsync |
| --- | ---: | ---: | ---: |
| an append, at 10,000 a second | 4.4 | 2.6 | 1.5 |
| an append, at 2,000 a second | 4.2 | 2.0 | 1.6 |
| until a consumer has it | 8.2 | 2.3 | 1.7 |
| a commit | 10.2 | 2.0 | 2.1 |

That run still counted batches and not records towards the linger.

## A small writer beside a flood

The log took in all that the request memory allowed, so a small append had up to 64 MB ahead of it, and a median of 447 ms. Now requests of 8 KiB or more stay in their sockets while the log is 2 MB behind (`BulkAppends`).
What distant disks need under way doesn't count as being behind (`WriteBacklog`).

**Our first version made it worse**, with medians of 1.7 and 6.8 s. Large requests took turns one by one. After any hiccup the small writer's request reached 8 KiB too, then waited for 64 requests of a megabyte, and so stayed large.
Turns now go by bytes. On a machine with a load average of 80, whose disk gave the flood only 121 MB/s, the small writer then had 152 ms.

## What is in the way

- **The median.** A write takes 1.1 ms, of which 0.6 is the sync on a disk that nine bookies keep busy. So the owner alone needs 1.7 to 2 ms, against about 0.8 if syncs took their idle 0.3 ms. Over half of the entries still come from
  the cool logs. Fewer of them would help the hot ones, but they carry the same 600 appends a second as the stock clients above, who would pay.
- **The cores.** In the short runs the Kafka port has 1.7, the syncs 1.6, the nodes' threads 1.2 and the compilers 1.0. The log's follower makes bookies read each entry from the disk singly, for 0.3 more. Three cores
  would need one log for each machine, or longer waits.
- **100,000 small appends for each core-second** would be 5 cores at half a million a second, and [the Kafka port alone had 3.4](half-a-million-a-second.md). We didn't run that workload again.
