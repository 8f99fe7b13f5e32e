# Many readers of the same topics

## The problem

Two hundred live readers followed 1,000 topics on an owner with one core. It made 110,000 to 180,000 deliveries a second, its readers ended 79 to 130 s late, and its writers waited for over 2 s.
The target was 600,000 a second, with writers who don't notice. `workloads/extra/fan-out.yaml` ramps up to that.

For each delivery a poll looked the batch up in the topic's index, cut it out of the log's tail and built Kafka's objects round it. The reader's next request then named the topic again, which was parsed and hashed.

## What was built

| change | what it gains by itself |
| --- | --- |
| `RecentBatches`: the node keeps the newest small batches of topics that have several readers, and a poll takes them from there. | A delivery took 3.0 µs and 2.0 KB with this alone. We didn't time the old code in the same way. By the rates above it took 5 to 9 µs, with sockets. |
| `LiveAnswer`: the usual answer is written flat, and moves the session on, so the next request names nothing. | 1.6 µs and 0.75 KB |
| `LiveTurns`: live readers get equal turns, and half of each query thread and of the cores. | It wasn't timed alone. A reader comes back as soon as it has its answer, so 200 would fill the core at any rate with answers of one record. |
| `TopicReaders`: the node's thread notes a change once, and a query thread tells only the readers that wait. | It replaces a budget of 500,000 a second, beyond which readers were [dismissed](bugs/idle-sessions-evict-node.md) and each needed a look. With all changes, that thread takes 0.22 cores instead of 0.34, in the whole cluster. |
| `RecentRun`: a topic's batches lie side by side as a response has them. | It wasn't timed alone. Walking and copying single batches had been 45% of the query threads in one profile. |

The first two figures are single runs of four sessions on one thread, without sockets, with 200 topics in each answer. All that they touch fits into the CPU's cache.

## The runs

They alternated on an idle 32-core machine, with 12 s of warm-up and `relief.above=0`, so that one core had all the load.

| `fan-out.yaml` | 3585f3f | after |
| --- | --- | --- |
| the readers' p99, s | 13.4, 12.3, 13.0 | **1.6, 1.0, 1.7** |
| the same in the last second, once the burst is over | 10.1, 7.7, 7.2 | 0.03, 0.04, 0.10 |
| the writers' median, ms | 266, 234, 414 | **6.0, 5.6, 7.0** |
| the writers' worst second, ms | 836, 819, 1,098 | 125, 56, 81 |

The core now makes 600,000 deliveries a second without falling further behind. **Writers still notice:** an ordinary second's p99 goes from about 20 ms to 30. The compilers took 0.5 to 0.8 cores in the cluster throughout.

**Splits undo much of it.** In one run with relief on, which made ten of them, the writers' worst second was 118 ms, but the readers were 15 s late. A new owner has no recent batches from before its readers came.
So each of them reads the gap from the old log at the old cost, and the next split comes before they have caught up. We infer that, and have no profile of it. The first reader's gap could be kept for the others, which wasn't built.

**So the policy now waits before it divides a load that is mostly readers.** Their turns take whatever CPU is left, so a busy owner isn't a full one. It needs 10 s of trouble, unless its writers are behind.
One pair ran side by side on an idle machine, both with the options for one core. Without the rule there were nine splits, the readers' worst second was 2.4 s, and the servers took 3.7 cores. With it there were two, 1.5 s and 3.2 cores.
The writers' worst second was 58 ms in both. So most of the 15 s was the JVM's options, or chance. The rule's cost is that readers who truly need a second node get it 10 s later.

## The first attempt, and a wrong guess

The first two changes were once withdrawn, because they made the overload worse: the readers' p99 was 33 to 42 s instead of 22 to 24. With the turns, a run still collapsed at about 250,000 deliveries a second, and we suspected the rule for slow readers.

**The cache had never held anything.** The node called `KafkaFront`, which passed every call on to `Watches` but the new one, whose default does nothing. The unit tests and the timing used `Watches` directly.
`AppendCostIT` now reads `cleave_shared_read_bytes_total` from real servers. That version would also have sent a reader to the log whenever its backlog didn't fit into one response, so a late reader would have become dearer.

| option | why not |
| --- | --- |
| One list of all news, which each session reads from where it was | Sessions that follow different topics would each read everybody's. |
| Keeping a topic's batches for a single reader | It saves no search, and a node whose topics are all followed would promote 16 MB in every young collection. |

## Slow readers

Three hundred consumers on slow links stopped a quick one for a minute, since each counted as quick until it had taken one slow response, and 64 responses filled the memory. While that memory is half used, a node or a gateway now begins
a reader with 64 KiB, and gives it more only if it comes back quickly (`Appetite`). We go by the time until its next fetch, because a socket takes a small response at once however slow its reader is.

A response still has one batch of any size, so slow readers of batches of a megabyte fill the memory as before. A reader that has proved quick therefore waits for a small pool of its own. A new one must still wait its turn once.

The case that had found this was played once with each size, on a busy machine. Its figure is the best of six or seven reads of 60 MB, so it doesn't show a new reader's first wait. It had been 0.6 MB/s.

| a quick consumer's MB/s, beside 300 slow ones and alone | directly | through a gateway |
| --- | --- | --- |
| batches of 100 KB | 422 and 298 | 190 and 142 |
| batches of 1 MB | 462 and 229 | 202 and 161 |

## Consumers behind gateways

Each keeps a long poll of its own at each owner, so they could take all of a node's connections, and then its producers were refused too. A node now has a sixteenth more connections, which are closed if they fetch, and the status no longer advises gateways for consumers.
**The consumers beyond the limit still get nothing.** Sharing a connection needs several open polls on it, answered in any order, where a gateway now has a transport for each client and a node has one poll for each connection.
A higher limit for gateways' connections wouldn't do, since any client can claim to be one, and each connection may hold 96 KB outside every budget.
