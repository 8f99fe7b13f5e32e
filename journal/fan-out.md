# Many readers of the same topics

## The problem

Two hundred live readers followed 1,000 topics on an owner with one core. It made 110,000 to 180,000 deliveries a second, its readers ended 79 to 130 s late, and its writers waited for over 2 s.
The target was 600,000 a second, with writers who don't notice. `workloads/extra/fan-out.yaml` ramps up to that.

For each delivery a poll looked the batch up in the topic's index, cut it out of the log's tail and built Kafka's objects round it. The reader's next request then named the topic again, which was parsed and hashed.

## What was built

| change | what it gains by itself |
| --- | --- |
| `RecentBatches`: the node keeps watched topics' newest small batches, and a poll takes them from there. | A delivery took 3.0 µs and 2.0 KB with this alone. We didn't time the old code in the same way. By the rates above it took 5 to 9 µs, with sockets. |
| `LiveAnswer`: the usual answer is written flat, and moves the session on, so the next request names nothing. | 1.6 µs and 0.75 KB |
| `LiveTurns`: live readers get equal turns, and a third of each query thread. | See below. |
| A reader that is a little behind reads the log only up to the recent batches, and gets those in the same answer. | It wasn't timed. It is for readers that come with a split, who otherwise need the slow way for as long as they are behind. |

The first two figures are single runs of four sessions on one thread, without sockets, with 200 topics in each answer. All that they touch fits into the CPU's cache.

## Cheaper deliveries alone made it worse

These alternated on an idle 32-core machine, with 12 s of warm-up. Relief was on, so the partition was split two or more times in each run.

| | 4c4c624 | with the first two changes |
| --- | --- | --- |
| the readers' p99, s | 22, 24, 23 | 33, 35, 42 |
| the writers' median, ms | 68, 40, 203 | 340, 317, 623 |
| the writers' worst second, s | 2.9, 0.8, 3.1 | 4.0, 4.2, 3.7 |

The old code's first split came during the warm-up, and the new code's only in the ramp, so it met the load with half the cores. But the wrong guess was that a delivery's cost was the trouble. A reader comes back as soon as it has its answer.
With 250 log writes a second, 200 readers ask for 50,000 answers a second, which is over two cores even if each holds one record. So the core is full at any rate, and cheaper answers only make more of them. That led to `LiveTurns`.

With the turns, one run on a busy machine still collapsed: the readers' p99 was 58 ms for the records of one second, and 38 s for those of the next, at about 250,000 deliveries a second. The cause isn't known. One suspect is the rule for slow readers below,
which keeps a reader at 64 KiB if its read took over 0.4 s.

## Slow readers

Three hundred consumers on slow links stopped a quick one for a minute, since each counted as quick until it had taken one slow response, and 64 responses filled the memory. While that memory is half used, a reader now begins
with 64 KiB, and doubles that only if it comes back quickly (`Appetite`). We go by the time until its next fetch, because a socket takes a small response at once however slow its reader is.
A response still has one batch of any size, so hundreds of slow readers of batches of a megabyte can fill the memory as before.

## Consumers behind gateways

Each keeps a long poll of its own at each owner, so they could take all of a node's connections, and then its producers were refused too. A node now has a sixteenth more connections, which are closed if they fetch, and the status no longer advises gateways for consumers.
The consumers beyond the limit still get nothing. For that a gateway would have to merge its consumers' polls into one session, which wasn't built.
