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

## The first figures

These are from **one run, on a machine whose load was 75 to 100 on 32 cores**, with three fresh nodes and Kafka's Java consumer. The CPU includes the compilers, and the first read overlapped the repair of copies
that the writing had left behind. The old figures are from an earlier day, with more data and a quieter machine. So they show the direction, and no more. No step was timed by itself.

| read | MB/s | core-s/GB | bytes from the disk for each delivered | 5ad369d, MB/s |
| --- | ---: | ---: | ---: | ---: |
| 1.2 GB in 6 partitions, one consumer, first and second time | 228, 416 | 14.0, 5.9 | 1.3, 0.9 | 159 to 193 |
| five groups | 1,681 | 2.7, of which 1.0 compiling | 0.2 | 364 to 544 |
| 0.9 GB in 5,000 topics, one consumer, first half | 74 | 29 | 2.4 | 17 |
| the same, four consumers, partly warm | 663 | 7.8 | 0.4 | 211 |

Commit `6db78484` has that design. It was then timed once on an idle 32-core machine with AMD cores, by `comparison/compare kafka-reads 3000 cleave-reads 3000`. Kafka 4.4 was slower there than on the first machine.

| stock consumer, MB/s (core-s/GB) | `6db78484` | Kafka |
| --- | ---: | ---: |
| 3 GB in 6 partitions, straight after writing them | 217 (13.9) | 505 (3.4) |
| five groups | 1,065 (3.4) | 1,903 (1.5) |
| one consumer again, cold | 771 (3.4) | 706 (1.9) |
| one partition of 16 KB batches, cold | 253 (5.9) | 443 (2.3) |
| a writer's p99 alone, and beside a cold reader, ms | 6.4, 7.4 | 34, 22 |

## The second round

A consumer has one fetch open at a node, and asks for 1 MB of a partition. So its rate is 1 MB divided by the round trip, and the node's whole chain of threads lay inside that.
With thousands of topics the limit is the consumer's own thread. Its profile showed metrics for each partition in each response, and a walk over all partitions in each `poll`.

Each step was timed by itself on the same stored data, **on a machine with a load of 60 to 170 on 32 cores**. The same code varied there by 30% in rate and 20% in CPU, so small differences say nothing.
"Many" is 0.9 GB of 1 KB batches in 5,000 topics, with `max.poll.records=20000`.

| step | commit | before | after |
| --- | --- | ---: | ---: |
| read the next response between fetches, and take the disk's lookahead off the fetch's path: 6 partitions, MB/s | `ef2c00e9` | 368 to 666 | 657 to 817 |
| the same: one partition | | 225 to 289 | 362 to 390 |
| the same: many | | 147 to 161 | 148 to 215 |
| one sort in place of a heap, and no futures for cached index nodes: many, core-s/GB of planning | `c1446215` | 1.06 to 1.37 | 0.82 to 0.84 |
| keep a partition's batches together: many, core-s/GB of encoding and sending | `0ba569de` | 1.13 to 1.19 | 0.73 to 0.87 |
| larger responses through a gateway: 6 partitions, MB/s | `db858715` | 219 to 244 | 305 to 325 |
| the same: many | | 23 | 44 to 49 |
| topics take four turns, and those passed over are left out: many, MB/s | `2ca62659` | 172 to 182 | 240 to 279 |
| the same through a gateway | | 44 to 49 | 76 to 79 |
| read cold entries whole from a thirty-second on: many through a gateway, bytes read for each delivered | `fcddbaf2` | 3.8 and 0.3 | 1.8 and 2.0 |

The last row's 0.3 is the page cache, which the run before it had filled. Sending in slices of 256 KiB (`4d9df2b0`) wasn't timed by itself.

Two other cases ran on the idle machine, once each. At `6db78484`, Cleave's own client read the 6 partitions at 933 MB/s, and the one at 261.
At `32f92cc9` over TLS, with 2 GB of 3,300-byte records in batches of 90 KB, one stock consumer read 401 to 438 MB/s, and five groups 2,270 at 2.9 core-seconds for a GB.

Three options weren't built.

| option | why not |
| --- | --- |
| serve a reader that is behind without proving ownership | It would save six changes of thread. But a deposed owner would serve records whose deletion its heir has confirmed. |
| responses of 50 MB, as Kafka sends | Kafka's stay in the page cache. Two of ours would take most of the memory for responses. |
| let the gateway fetch between its reader's fetches | It would have to undo a guessed offset when an incremental fetch leaves the topic out. It is the next step for a gateway's speed. |

## Through a split

`workloads/catch-up-split.yaml` is hot-split with a group of two that reads a gigabyte in the hot partition. One reading takes about a second and might miss the cutover, so the group begins again and again.
The gap is each member's own, which is stricter than the group's.

On the idle machine, in one run of `32f92cc9` cut to 40 s, the group read 890 MB/s and the writers met every limit, with a worst second of 19 ms. But their usual p99 rose from 5 to 11 ms, and **the longest gap was 270 ms**.
The readers' garbage was pausing the writers in the load's own process, whose p99 of lateness was 3 ms, so they now check records without making any. Commit `5f833677` also made three changes together:

- An entry that was queued as far ahead kept its late turn when a reader came to wait for it, for up to 256 ms. It now moves up.
- After a seek, a fetch waited for a next response that it couldn't use.
- A fetch waited for all of 16 MB. It now leaves after 25 ms with what it has.

On the busy machine the gap was 289 ms before them, at 10,000 appends a second, and 124 ms after, at 20,000 and with half the load on the machine. That one followed a seek, and the longest at the cutover was 96 ms.
`workloads/extra/catch-up-faults.yaml` read 37 GB through a split, a freeze, a cut and two kills, one with an emptied disk, and every byte was right.

## After two rounds

Commit `0b0e2b34` ran once on an idle machine of the same kind, by `comparison/compare cleave-reads 2000`, and Kafka straight after it. Most targets were missed.

| MB/s (core-s/GB) | stock consumer | Kafka | Cleave's client |
| --- | ---: | ---: | ---: |
| 6 partitions, straight after writing them | 205 (14.4) | 582 (4.8) | |
| five groups | 1,214 (3.5) | 2,237 (1.3) | |
| one consumer again, cold | 428 (4.2), and later 870 beside a writer | 534 (1.6) | 1,221 (3.8) |
| one partition, cold | 443 (4.9) | 698 (1.7) | 487 (2.9) |
| 5,000 topics, cold | 83 (25.6) | | 538 (6.3) |
| the same with large polls; with four consumers | 128 (7.5); 756 (5.0) | | |

The 5,000 topics took 2.6 bytes from the disk for each delivered, 1.9 with large polls, 1.2 with four consumers and 1.1 with Cleave's client.
A writer's p99 went from 6.7 to 8.6 ms beside one reader of large batches, and **from 5.4 to 12.0** beside the four.
In catch-up-split, cut to 36 s, the group read 1,050 MB/s with a longest gap of 95 ms, and 389 ms for a single topic. The worst second was 18 ms, but **the bystanders' ratio was 1.30 against a limit of 1.2**.

Kafka's own figures moved by up to 60% between the two sittings. So the second round's gain shows only for one partition and for Cleave's client, and a loss for one consumer of large batches isn't ruled out.

## The third round

All of this ran on a shared machine with a load of 20 to 230 on 32 cores. The profiles showed no large cost in the read path itself, and it wasn't changed.

**The first read was slow because of the write before it.** [A bookie that was behind its writer](bugs/lagging-bookie-keeps-stored-bytes.md) copied an ever larger buffer, and the repair that could follow competed with the readers.
This is one pair of runs, with 1.5 GB in 6 partitions.

| | before | with `16f0a275` |
| --- | ---: | ---: |
| writing, MB/s | 210 | 250 |
| on the disks when the last append was answered, of 4.5 GB | 3.6 | all |
| the first read, MB/s | 370 | 569 |
| its core-seconds for a GB | 13.2 | 7.2 |

**With 5,000 topics the limit is the consumer's own thread.** Java's consumer goes through all of its partitions several times in each `poll`, which took two thirds of that thread's time.
It does so for every 500 records by default, and also each time that a socket has given it part of a response. So large polls alone gain nothing while its receive buffer has the default 64 KB.

| one consumer of 1 GB, after the servers' first such read, and with no JMX reporter | MB/s |
| --- | ---: |
| the defaults | 122 to 147 |
| `max.poll.records=50000` | 147 to 151 |
| `receive.buffer.bytes=-1` | 149 |
| both; the first figure is a fresh consumer's JVM | 231, 368, 353 |

**Where the servers' CPU goes**, in core-seconds for a GB, after the same read had been made a few times:

| threads | five groups | one consumer | one partition | 5,000 topics |
| --- | ---: | ---: | ---: | ---: |
| reading and checking entries | 0.08 | 0.41 | 0.57 | 0.54 |
| finding entries, and copying batches | 0.18 | 0.19 | 0.40 | 1.21 |
| planning | 0.10 | 0.15 | 0.25 | 0.73 |
| requests, and the node's look at the topics | 0.22 | 0.36 | 0.38 | 0.53 |
| the sockets | 0.38 | 0.45 | 0.38 | 0.45 |
| all, with the collector, the compilers and the rest | 1.3 | 2.1 | 3.1 | 5.0 |

A node's first such read costs 2 to 7 more for the compilers. Two small gains weren't taken, since each is about 0.1 for one partition and less than the noise here:
keeping a file open between the prefetcher's reads, and finding a stretch of entries with one look at the index.

## Wrong guesses

- That log order and guessed sizes could decide everything. The comparison with Kafka's answers showed one batch where exactly two fitted, and the second topic served where only one batch fitted.
  A batch that half fits by the guess is now tried, and a tight response goes to the first topics.
- That 100 ms was patience enough for a node's own disk. In that run `log-links` was at work though every node had a copy, which was either this or the unrepaired copies. The own disk now gets 500 ms.
- That a node usually has a copy of its own log. It avoids having one, so only clusters of three read most batches from their own disks.
- That log order with half a second's patience was fair. A client without a session, such as librdkafka, has no cursor that could remember waiting, so its newest topic waited until the others had caught up.
  And once topics took turns, so many were overdue that they crowded out those that kept up.
- That `ReadPace` held the first read back. Its three rates of 205 to 228 MB/s were just what three disks give at the least pace. But when we logged the limit, it had risen to 2 GB/s within two seconds.
- That a gap of 590 ms was the node's. The workload's reader had reached the end, and its last fetch waited out `fetch.max.wait.ms` before it could begin again.

## The targets

[The comparison](../comparison/README.md#catching-up) has every run. The machine was shared, and these are medians of three unless two figures are given.

| target | figure | | what is in the way |
| --- | --- | --- | --- |
| large batches, cold, at Kafka's rate | 559 MB/s against 281 at first, then 579 against 436, and 783 against 962 beside a writer | met, except beside a writer | Both vary by more than that difference. |
| five groups at Kafka's rate | 2,006 against 2,083 | missed by 1 to 4% | They read from the disk where Kafka's read from memory, since a node caches only 256 MiB. |
| one partition at Kafka's rate | 526 against 599 | missed by 12 to 28% | The consumer asks for 1 MB at a time, and each fetch waits for a proof of ownership. |
| 2 core-seconds for a GB | 2.5 for five groups, 3.3 for one consumer, 4.5 for one partition; 20 and 30 for 5,000 topics | missed | These runs last seconds, so the compilers count. Once they are done, a batch of 1 KB still costs 5 µs. |
| 5,000 topics at 400 MB/s | 80 and 101 | missed; met by four consumers and by Cleave's client | The consumer's thread takes 9.7 core-seconds for a GB, which allows 103 MB/s. |
| 2 bytes read for each delivered, there | 1.9 and 1.8 | met | |
| a writer's p99 within 1.5 times, beside large batches | 1.0, and 2.1 in one run over TLS | met without TLS | Not looked into. |
| the same beside 5,000 topics | 1.3 and 9.0 | missed | Unknown, since a shared machine can't tell. The writer shares a JVM with four consumers. Scattered reads through the page cache aren't paced, and the kernel reads ahead for them. |
| catch-up-split's bystanders within 1.2 times | 1.30, at `0b0e2b34` | missed | It wasn't run again, and nothing was changed for it. `ReadPace`'s constants were never varied. |
| its gap of at most 100 ms | 95 ms, in that run | met | |

The gateway still stores and forwards, and copies records through its heap.
