# What a split's worst second waits for

## The problem

After [route versions](route-versions.md) and [the new append path](append-path.md), every workload with a split still missed its target. We had been
working on the cutover itself, so we began by checking whether that is where the time goes. It isn't.

`measure --worst-moments` now prints the waits around the cutover in steps of 4 and 40 ms. It also reads every thread's time on a core and in the run queue 50 times a second, and names
those that stood out at each bad moment, with the CPU that the host withheld just then. The runs below were cut short a few seconds after the split, on otherwise idle 32-core virtual machines.
**Unless it says otherwise, each figure is one run.** Cutting left one run of self-relief with a second split open, and no other run reported a failure.

## The timeline

These are the means of the slowest tenth of the appends that were due in each step, in ms, at `63cb835c`. Time counts from when the first client has the new ring.

| | before the intent | the copy, from -400 to -40 ms | the seal, from -20 to +8 ms | from +40 to +400 ms |
| --- | ---: | ---: | ---: | ---: |
| hot-split | 5 to 6 | 5 to 15 | 8 to 15 | 5 to 8 |
| mixed-traffic | 10 to 12 | **up to 59** | 19 to 29 | 9 to 23 |
| self-relief | 16 to 31 | **up to 240** | 59 to 89, and falling | 11 to 38 |

- **The store's commits are in nobody's way**, since the source serves until the seal.
- **The seal and the refused append's second round trip** last about 20 ms, and add at most 10 ms in hot-split. A second's p99 allows 10 ms' worth of appends to be slower, so this uses about half of that.
- **The destination is hardly cold.** Its waits were back to normal 12 ms after the cutover in hot-split, and after 30 in mixed-traffic. The JVM threw away
  no optimised code of an append on either node inside the pause.
- **Half of the pause was cold code at the source and in the clients.** The first refusal came 9.5 ms after its request. The rehearsal's logs are in memory, so the seal was the first to ask where the real logs start,
  and linking that took 3.5 ms of the source's thread. A starting node now asks once. Two lambdas that the clients linked just then are gone too. A log of loaded classes confirmed the first. The clients still lose two compiled methods.
- **The copy is what hurts.** Each destination pulled a chunk every 2 ms, and chunks after the first pass were four times as large. That is all of a hot owner's thread.
- **Hot-split's worst seconds weren't the split's.** The hot owner stalled for 20 ms every few seconds. We blamed the bookies' changes of file and flushes of the index,
  but timing those showed 1.3 ms at most. [The append path](append-path.md) goes on from there.
- **On one core the collector never stopped.** It was among the busiest threads at nearly every bad moment. A cycle that takes 0.2 s on a free core takes a second there, and ZGC then begins the next at once.
- **Mixed-traffic falls behind when the host withholds CPU.** Its burst needs about 24 of the 32 cores. With 4 withheld on average its worst second was 1.2 to 3 s, before the split as after it, and
  with none 56 ms. We take the earlier run of 1,491 ms for one of those, but it wasn't sampled.

## What was changed

### The copy's pace

All destinations now share one pace, which depends on the partition's load (`CopyPace`). After the cutover's commit, open passes go on for as long as they halve, so that the sealed one is small.

| topics a second | self-relief's worst second, ms | from its intent to its cutover, s | overloaded-split's split, s |
| --- | --- | --- | --- |
| 190,000 for each destination, and four times that in later passes | 220, 315 | 0.34 | 1.3 |
| 40,000 plus the load | 171, 203 | 0.90, 0.86 | **2.3**, against a limit of 1.5 |

So the gentlest pace lowers the peak, but an owner with nothing to spare then suffers for longer. We shipped 40,000 plus twice the load. Overloaded-split still took 2.4 s with that, presumably because its source couldn't keep any pace,
and small chunks get a smaller share of a full thread. So a copy whose source falls 40 ms behind now goes on at full speed. One run of `4e60c91e` then took **1.8 s, which still misses the limit**, with a worst wait of 1,835 ms. We don't know how much of the rest is the pace.

### The heap's soft limit

`SoftHeapLimit` triples the limit while the collector runs for over 30% of the time. In a loop that parses, stores and answers appends to 50,000 topics, held to one core, the whole process then took
24 s of CPU instead of 37, fresh memory included. An append took its own thread 2.2 µs instead of 2.9.

A higher limit for every node would cost each a gigabyte. Raising it whenever a node is merely hot would have the appends touch fresh memory, where a free core collects at no cost to them.
Even so, a profile on a crowded machine showed a node growing by 800 MB, with those page faults on the threads of appends. No workload was timed with and without this alone.

### Less garbage

Folding a topic's index made two objects of every pointer, twice over, and each batch worked out its client's kind again. Without those the same loop makes 1,420 bytes of garbage for each append instead of 1,803.
Its CPU time didn't change measurably. The old and the new folding gave the same bytes in 280,000 random folds.

### The gateway's one attempt

An idempotent producer's later batches now join the attempt that is under way, over the same connection. Once one isn't stored the attempt takes no more, and is judged as a whole by the old rules. A first
batch, a transactional one and an impatient producer's still go alone.

**Stock-clients showed no gain**: its median was 7.4 ms before and 7.5 after, and its worst second 21 and 20. Kafka's producer lingers for 5 ms by default, which is longer than a round trip.

### A small writer beside a flood

Each log let 2 MB of large appends queue for the disks. Three logs share each disk, so at 130 to 160 MB/s that is about 40 ms for each write, and Kafka's producer then waits for its five requests too. The window is now 512 KB.
A request of 1 MB can't be let in by parts, so a smaller one would gain little.

| window | machine | the small writer's median, ms | a log write's mean, ms | the flood, MB/s |
| --- | --- | ---: | ---: | ---: |
| 2 MB | idle | 158 | | 129 |
| 2 MB | crowded | 64 | 23 | 164 |
| 512 KB | idle | 18, with a p99 of 218 | | 297 |
| 512 KB | crowded; the flood ended after two thirds of the writer's time | 12 | 6 | 313 |

The last two rows also have the log's other changes of the same day, which probably explain their rate, and so a part of the gain.

### Smaller things, none of them timed alone

- The client left up to 40 ms between requests to a slow node, to make them fewer. It now sends once 32 topics are waiting.
- The JVM stopped all threads up to once a second to tidy up. On a crowded machine those stops were 10%, 36% and 57% of a hot owner's stopped time in three runs, and the longest took 127 ms. They now come once a minute.
- On a full machine the rehearsal was put off for a minute, and then all nodes played it at once. In one run on a crowded machine that took two cores during the split. It now waits for up to ten minutes.

## What lost

| option | result |
| --- | --- |
| G1 with a young heap of 256 MB | The hot owner paused for 7 to 33 ms. Hot-split's cores were 5.9 against 6.1, and mixed-traffic's 16.0 against 16.7, with nine seconds of 25 ms or more instead of four. It did help on one core, with 132 ms against 220 in self-relief, and `one-core.options` already has it. |
| One I/O thread that polls for all four while a node is cool (`8428d1ad`) | The port took 4.9 cores against 5.2 in mixed-traffic's burst, polling every 1 or 2 ms. Those runs were starved, so the gain may be larger, but it costs latency and passes event loops between threads. |
| Remembering the page and the place of the last topic found | No change in the loop. |
| Compiling after 1,000 calls instead of 5,000 | Self-relief's ordinary seconds had 12 to 21 ms instead of 12 to 44, but its worst had 289. No difference in the loop, in four runs each. |
| Cheaper profiles in the first compiler's code | Such code takes 16 µs an append, against 8 without profiles and 3.5 once optimised. Leaving out branches and types gave 12. |
| Four requests at once from the client instead of two | Hot-split's p99 fell by 0.4 ms, for 0.1 cores. Requests are what an owner with one core can least afford, so it stays at two. |
| Forwarding a refused append from the source | Not built, since the timeline shows so little to gain. |

### Short time slices

Lower priorities give the compilers and the collector less of a core, but once one of them runs it keeps the core for its slice. In `13eb1ce3` the threads that appends wait for asked Linux for slices of 0.1 ms.
In a C program, two threads that each wanted 40% of a core shared it with a busy one at nice 10.

| their slices | p99 of the delay in waking, ms |
| --- | ---: |
| the default, 2.8 ms | 4.7, 4.8 |
| 1 ms | 1.2, 0.6 |
| 0.1 ms | 0.6, 0.6 |

With one thread that wanted 17% there was no difference. No workload showed that gain, so we took them out again.

| worst second's p99, ms | with | without |
| --- | --- | --- |
| self-relief | 203, 557 | 171, 143 |
| mixed-traffic | 43, 741 | 47, 53 |
| the cores that the host withheld in those runs | 0.1, 3.4 | 0.9, 0.6 |

## Where it ended, and what is in the way

These runs are of `3a2efd5a`, which also has the log's changes of the same day. Mixed-traffic and self-relief ran without the short slices, and the rest with. Stock-clients is the earlier run above, without its faults.

| | target, ms | at `63cb835c` | now |
| --- | ---: | --- | --- |
| hot-split, the split's second | 6 | 13, and 24 later | 9.9; the others 5.1 to 6.2 |
| its pause | | 7.5 | 4.6 |
| mixed-traffic, worst second | 20 | 56 | 47, 53 |
| self-relief, worst second | 40 | 220 | 143 |
| stock-clients, worst second | 15 | 21 | 20 |
| overloaded-split, worst wait | 500 | 2,163, on a starved host | 1,745 |
| a small writer beside a flood, median | 40 | 158 | **18** |

- **Hot-split.** An ordinary second already has the target's 6 ms, against a bare server's median of 0.8. A refused append is now answered after 3 ms and stored after 8. Its floor is two log writes and two round trips, or about 5 ms,
  so the split's second can't reach 6 until ordinary ones are well below that.
- **Mixed-traffic.** The burst's ordinary seconds have 13 to 28 ms, and its first had 17 to 24, so that one is no longer special. The port takes 5.5 to 5.9 cores, or 75 µs for each lone append, where its system calls are about 12. Its profile is flat,
  which fits code that has left the caches. Even the gentle copy takes the hot owner's thread to 70%, and a collection at the same time then makes appends wait 50 ms. A slower copy would miss the split's limit of 1 s.
- **Self-relief and overloaded-split.** In full requests an append costs 2.3 µs without sockets or disks, so one core's roofline is some 400,000 a second. The real owner has nothing to spare at 70,000. Requests, entries and
  its copies of logs take whatever is free, and the copy's garbage sets off a collection that then lasts for the whole split. A topic is nine objects, all of which each cycle marks. Fewer objects, or a collector with generations, is what we would try next.
  Overloaded-split's wait is mostly the backlog from before the split was asked for.
- **Stock-clients.** Ordinary seconds have 14 to 17 ms at a median of 7.4, of which the producer's linger is up to 5. The split adds 2 to 5 ms. At the worst moments the load's own generator was up to 9 ms late.
  We didn't time the medians on 16 topics again.

## Two later causes

These are single shortened runs of one build with [switches](patches/survey-and-follower-switches.patch), made in turn on an idle machine. [One table](append-targets.md) has the newest figure for every target.

### The survey before an overloaded split

We took overloaded-split's 1.8 s for the price of the copy's pace. A log of the passes showed that every copy was at full speed before its first pass ended, and that 0.77 s went by before the intent.
The survey of the load took 49 turns of the owner's thread, which by those times came about every 10 ms. A late step now makes up for the turns that it missed, by up to eight at once (`LoadSurveyor`).

| | from the command to the intent, s | the split, s | its pause, ms | worst wait, ms |
| --- | --- | --- | --- | --- |
| as before | 0.77 | **1.73** | **59** | 1,901 |
| **the survey catches up** | 0.31, 0.35 | **1.71**, 1.17 | **74**, 35 | 1,614, 1,147 |
| that, and no pace at all | 0.30, 0.36 | **1.62**, 1.39 | **53, 71** | 1,704, 954 |
| that survey, and a soft limit that is never tripled | 0.33 | 1.31 | **56** | 1,942 |

The survey gains over 0.4 s. **The limits of 1.5 s and 50 ms are still missed in some runs**, since the copy takes 0.6 to 1.1 s of a full core with or without its pace, in three to seven passes. So the pace stays.

### The second after the split

A busy destination gets [its follower](log-follower.md) 1.1 to 1.6 s after it has adopted. That replayed the log 128 entries at a time, from the disks that the destination was writing to. A new follower now reads two at a time,
and twice as many in each later round (`ReadWindow`). A warning or an eviction ends that at once, also in the middle of a read.

| the follower's first reads at once | the hot topics' worst p99 in the second to fourth seconds after the split's, ms | its last round of over 90 ms ended after, s |
| --- | --- | --- |
| 128 | 9.8, 8.2 | 0.9, 0.6 |
| **2** | 7.0, 6.9, 6.5 | 3.7, 4.6, 4.3 |
| no follower | 6.4 | |

The price is that a new follower lags for some seconds more, so an heir has more to read if the writer dies just then. The follower isn't the only cause: the 9.8 came from two stalls of 14 ms at the destination, after the replay had ended. In that run the replay's own second had 7.6.

**The soft limit isn't part of it.** In those six runs of hot-split no collection of either owner began above 490 MB, from four seconds before the split on. The limit was raised only where a node was short of CPU, which is what it is for, so it stays.
Such a node's appends do touch the fresh memory themselves, and the one run without the higher limit, above, shows neither a gain nor a loss.

## Wrong guesses

- That the copy's pace had slowed the overloaded split. We had never looked at the time before the intent.
- That the cold destination and the extra round trip were the cause. We had said so for two rounds of work without a timeline.
- That a gain of eight times in a C program would show in a workload.
- That a third of a thread's time in the run queue, on a machine with 20 idle cores, meant that it was queueing behind the compilers. A thread that mostly sleeps displaces them at once.
  We now take that time for the waking of idle virtual cores.
