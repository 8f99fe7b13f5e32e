# What a quiet node spends on an append

## The problem

At full size, 400 nodes take 640 appends a second each, from a thousand writers. Their Kafka ports took 41 of the servers' 120 cores, or 136 µs for an append where a busy port spends 26.
Readers' requests took 14 more. `workloads/extra/quiet-nodes.yaml` is eight such nodes, and shows the same proportions on one machine when it is given a fleet's `one-core.options` and `log.linger=20ms`.

A profile and counts of wake-ups found three causes.

1. **Each connection had a timer of its own,** which looked for stalls once a second. A thousand connections woke the port more often than 640 appends did. Nobody had counted wake-ups with idle connections open.
2. **Each append woke an I/O thread, only to wait for the log's next write.** The answers to one write then woke all four threads again.
3. **Most readers' requests are empty.** A live reader keeps a poll open on each node, which ends after 400 ms. It then asked the node's thread to prove that it was still the owner, and so woke six threads in all.

## What was built

| change | what it does |
| --- | --- |
| `PortThread` | Up to 128 connections share a timer. |
| `ClockedReads`, `WriteClock` | Connections that bring only small appends move to one thread. It sleeps until just before the log's next write, and then reads them all. The node waits up to 2 ms for a read that is late. |
| `ConnectionThread`, `ThreadChoice` | A connection moves with its requests open, and its tasks keep their order. It moves back for any request that wouldn't wait for the log, and when the quiet thread takes over 35% of a core. |
| `Poll.isProvedByAWrite`, `Watches.alignedWait` | A write that began after a poll arrived is the proof that a look would give. Live polls end on a common beat of 100 ms. |

An append's time in its socket now counts as the network's in the lab's stages, and is missing from the node's own latency. It is up to one gap between writes, and used to be spent in the node's queue.

## The runs

These alternated on an idle 32-core machine, against e702db54, with [the lean path](lean-produce.md) included. They had 25 s of warm-up, and the cores are those of 8 s after it.

| quiet-nodes, as in a fleet | before | after |
| --- | --- | --- |
| the Kafka ports' cores | 0.78, 0.72, 0.69 | **0.36, 0.41, 0.37** |
| the nodes' threads | 0.48, 0.47, 0.46 | 0.44, 0.48, 0.45 |
| bookies | 0.46, 0.42, 0.42 | 0.42, 0.50, 0.47 |
| readers' requests | 0.13, 0.12, 0.12 | 0.12, 0.14, 0.12 |
| all servers' cores | 2.54, 2.36, 2.36 | 2.00, 2.24, 2.14 |
| median wait, ms | 8.6, 8.3, 8.3 | 8.5, 9.3, 8.8 |
| p99, ms | 15.9, 15.5, 15.3 | 16.4, 17.4, 16.8 |

**The port's cost halved, and the wait rose by about 0.5 ms,** which is how long before a write the sockets are read. The second run after the change was on a disturbed host. This workload has one reader for each
node, where the full size has 37, so it can't show the third change.

With the timers and the clocked reads alone, and the default linger, one owner's port woke 0.92 times for each append instead of 1.94 at 640 a second, and 0.59 instead of 1.31 at 5,000. That was one run on a busy machine.
The two weren't timed apart. By arithmetic the timers were 1.56 wake-ups for each append, less those that fell into the same millisecond.

At full size, in one run of each on different machines, the ports took 23.7 cores instead of 40.6, readers' requests 7.4 instead of 13.6, and all servers 103 instead of 120. Other changes of the same day were in the second run too.

**The target of 40 cores is far off.** What is left follows the log's writes. Each costs about 1.1 ms of CPU in the owner and its bookies, of which no method has over 6%, and fewer of them would lengthen the wait. The compilers of 400 JVMs take 10 cores more.
[One node on each machine](whole-machine.md) divides both.

## Options that weren't built

| option | why not |
| --- | --- |
| Quiet connections on the node's own thread | It saves two more wake-ups for each write, but a client's handshake or large request would then hold up every topic. |
| Clocking all four threads, without moving connections | Each would wake twice for a write that has nine appends, so 0.87 wake-ups for each instead of 0.3. Fetches and relayed appends on the same threads would wait for the log. |
| Lending four event loops to one thread | It needs no moves, but has the same trouble with fetches. |
| Guessing the next write's time, so as to sleep through the one that is under way | It saves one wake-up in three, and needs rules for held appends and for a writer that awaits each answer. |
| Fewer bytes on the disks | The 4.5-fold is padding to whole blocks, and the zeros that keep a sync from lengthening its file. Without the zeros the median [rose by 0.7 ms](cost-of-an-append.md#the-second-series), and they stop once files are reused. |
