# Reading a backlog

## The problem

At 5ad369d a stock consumer caught up 5 to 18 times slower than on Kafka 4.4, at 13 to 58 core-seconds for a GB against 0.3 to 1.3. Reading 5,000 interleaved topics gave 17 MB/s,
and took 31 bytes from the disk for each delivered. Independent testing found the cores in the collector (2.2), `peers` (1.4), `bookie-records` (1.0) and `log-read` (0.6):
each batch was copied through the heap again and again, and crossed the thread that carries heartbeats even when the node had a copy of its own.

## The roofline

That machine's disk reads 1,600 MB/s, and loopback costs 0.4 core-seconds for a GB. We estimate 0.1 for each copy in memory, 0.07 for each CRC32C pass, and 0.15 for direct reads of 256 KiB.
One copy and three checksums (the frame's, the writer's, and one for each block) then make about 0.9.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| `sendfile`, as Kafka does | It can't check the bytes, or write in a batch's offset. |
| read everything through the page cache | It is the simplest, and "warm" would mean all of the memory. But the kernel reads 8 MB ahead, two thirds of it other logs' entries, and [writers feel that](page-cache.md). |
| give the socket slices of cached entries | It saves the one copy. But a slow client's 1 KB would pin a 4 MB entry, so no budget would hold. |
| block checksums on the disk | It needs a new format, and does nothing for files that exist. |
| a cursor in each session that keeps its place in the index | It would take kilobytes for each of a million followed topics. One bounded cache of index nodes does the same. |
| **lend each record for one call, from fixed slabs, and copy it once** | Chosen. No buffer of the log changes owner, so an error path has little to forget. |

[Reading records](../docs/internals/reading.md) describes the result. A pointer doesn't hold its batch's size, so a pass is planned by guessed sizes, and the receiver does the counting.

## Figures

These are from **one run, on a machine whose load was 75 to 100 on 32 cores**, with three fresh nodes and Kafka's Java consumer. The CPU includes the compilers, and the first read overlapped the repair of copies
that the writing had left behind. The old figures are from an earlier day, with more data and a quieter machine. So they show the direction, and no more. No step was timed by itself.

| read | MB/s | core-s/GB | bytes from the disk for each delivered | 5ad369d, MB/s |
| --- | ---: | ---: | ---: | ---: |
| 1.2 GB in 6 partitions, one consumer, first and second time | 228, 416 | 14.0, 5.9 | 1.3, 0.9 | 159 to 193 |
| five groups | 1,681 | 2.7, of which 1.0 compiling | 0.2 | 364 to 544 |
| 0.9 GB in 5,000 topics, one consumer, first half | 74 | 29 | 2.4 | 17 |
| the same, four consumers, partly warm | 663 | 7.8 | 0.4 | 211 |

None of this shows that Kafka's rate, 2 core-seconds for a GB, or 400 MB/s of cold small topics is reached. The writers' latency beside readers wasn't measured, so `ReadPace`'s constants are guesses.
`comparison/compare kafka-reads 3000 cleave-reads 3000` times these cases beside Kafka.

## Wrong guesses

- That log order and guessed sizes could decide everything. The comparison with Kafka's answers showed one batch where exactly two fitted, and the second topic served where only one batch fitted.
  A batch that half fits by the guess is now tried, and a tight response goes to the first topics.
- That 100 ms was patience enough for a node's own disk. In that run `log-links` was at work though every node had a copy, which was either this or the unrepaired copies. The own disk now gets 500 ms.

## What is left

- Cleave's client and the gateway still take records onto their heaps, in responses of the old size. Neither they nor TLS were timed.
- Scattered reads through the page cache aren't paced, and the kernel reads ahead for them.
- A large response is written by a thread that also reads appends.
- No workload has a group catch up through a split.
