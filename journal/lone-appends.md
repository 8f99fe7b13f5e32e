# Appends that travel alone

## The problem

In `mixed-traffic.yaml`, 300 producers write to 24 nodes over 7,200 connections. Hardly two appends share a request, and the split
comes in a burst of 75,000 a second. After [the first round of work](untidy-traffic.md) its worst second had a p99 of 61 ms against a limit
of 25, and we believed that the machine was simply full.

The runs below were made to find causes. Each is a single run on an idle 32-core AMD virtual machine, cut short a few seconds after the split and
with one record of history. They come from four such machines, whose hosts took up to 1.75 cores except where noted, so a difference of a
third means nothing. [The record of timed runs](runs-on-one-machine.md#untidy-traffic-and-overloaded-owners) has the figures for the final code.

We read each thread's CPU time and its time in the run queue from `/proc`. From the lab's history we took the waits in steps of 25 ms
around the cutover, and divided the slowest into time in the generator, in the client, in retries and in the round trip.

| # | what changed | p99 in the burst, before the split, ms | the split's second | clients' cores in the burst |
| --- | --- | --- | ---: | ---: |
| 1 | nothing | 23 to 42 | 98 | 5.2 |
| 2 | less inlining | 22 to 30 | 62 | 5.5 |
| 3 | the same, and `log.linger=10ms` | 16 to 36 | 74 | 5.8 |
| 4 | polling, four I/O threads on a node, and twelve collector threads in the lab | 28 to 35 | 60 | 4.2 |
| 5 | polling, four I/O threads, ZGC in the lab, and no gaps for slow answers | 13 to 18 | 77 | 4.2 |
| 6 | as 5 with gaps from 20 ms on, and the copy yields to appends; a profiler was running | 14 to 32 | 42 | 4.3 |
| 7 | as 6, with `log.linger=15ms` | 13 to 15 | 62 | 4.2 |
| 8 | as 6, with less inlining | 19 to 24 | 55 | 4.2 |
| 9 | as 6, but a giver that is queueing puts the copy first | 20 to 34 | 110 | 4.3 |
| 10 | as 9, and the cutover is announced | 19 to 36 | 64 | 4.3 |
| 11 | the same, while the host took 4.4 cores | 51 to 81 | 213 | 4.0 |

Runs 4 to 8 also had Netty's leak detector off, and runs 2 to 8 had no periodic safepoints. Neither showed in a profile as over 1%, so neither was kept.

## Three causes that were mended

**Wake-ups.** A third of the clients' CPU went into sleeping and into waking the server's thread, and nearly a third of the server's into the same
two things. So a thread whose sockets are ready more than 3,500 times a second now looks at them once a millisecond instead (`PollingIoHandler`).
In the burst that took the clients from 41,000 wake-ups a second to 15,000, and from 70 µs an append to 55. On a small model with 600
producers it was 57 and 40 µs. **That is a fifth to a third, and not the half that we wanted.** What is left is one `write` and one `read` for each append, on
sockets that are no longer in any cache.

Polling adds up to a millisecond each way. With a limit of 2,000 a second, hot-split's threads polled too, and its median wait was 5.3 ms
instead of about 4.4, so we raised the limit to 3,500. **That wasn't enough:** the final runs had 5.2 and 5.6 ms, and their counts of wake-ups show that those threads still poll.
On a node, answers wake the thread at once, since a whole log write's come together.

The rate was the wrong sign. Polling pays where many connections each carry little, so a thread now polls only if it also has 64 sockets or more. We timed that
alternately on an idle 32-core machine, with hot-split cut to 9 s and self-relief to 19 s. Mixed-traffic wasn't timed again; by our count its threads have enough sockets to go on polling.

| three runs each | by rate alone | with 64 sockets |
| --- | --- | --- |
| hot-split, median latency, ms | 5.4, 5.3, 5.3 | 4.5, 4.8, 4.2 |
| its worst second's p99, ms | 12.0, 10.6, 10.1 | 9.9, 12.7, 10.9 |
| its clients' cores | 1.8, 1.8, 1.8 | 2.3, 2.3, 2.1 |
| its servers' cores | 7.5, 7.3, 7.1 | 7.4, 8.2, 7.0 |
| self-relief, median latency, ms | 8.0, 10.0, 8.8 | 6.8, 7.7, 8.0 |
| its worst second's p99, ms | 90, 385, 153 | 162, 183, 232 |

So polling cost 0.8 ms of the median, and explains neither the servers' CPU nor self-relief. In all six runs of that, one second early in the ramp had 90 to 183 ms. The log follower, the metrics
and the quotas are the suspects that remain, and none has been timed alone.

**The hot node's I/O threads.** A node with 8 cores had two, and 37,500 lone appends a second need about 1.3 cores. It now uses four once it has over 128 connections
(`IoThreads`).

**The lab's collector.** G1 paused the load for about 10 ms, twice a second. That is 2% of the time, so it reached every second's p99.
The time went into scanning old objects that had been written to, which are the connections, and three times the threads didn't shorten it.
A load with thousands of connections now runs on ZGC. The generator's worst lateness in a second fell from about 10 ms to 4.
**This is the lab's gain and not Cleave's.** Shenandoah was far worse, with stalls of 0.2 s in one run and of several seconds in another.

## What was built and taken out again

These were removed in `7040c4f`.

**A copy that yields to appends** (`fadf449`). Pulls go ahead of appends, so that an overloaded owner can be split. But each costs half a millisecond, and the hot
owner's thread is already 43% busy and often kept from its core. In run 5 the hot topics waited up to 87 ms during the copy, while the others waited 12. So a giver
answered pulls only when no append waited, or one every 4 ms. In runs 6 to 8 the same figure was 34, 28 and 34 ms, and the split took 0.7 to 0.8 s instead of 0.5.
But an overloaded giver must still put the copy first, and with that rule runs 9 and 10 had 94 and 48 ms.

**Later gaps for slow answers** (`fadf449`). The client lengthens the gaps between its requests once a node's answers take 10 ms, which prolongs a brief hiccup.
We moved that to 20 ms, and never timed it alone.

**Four I/O threads whatever the load** (`fadf449`). With these three changes and the next, self-relief had a worst second of 123 ms against its limit of 75, and
overloaded-split took 0.94 s instead of 0.6. On one core, more I/O threads leave the node's own thread a smaller share. We had no time to tell the four
apart, so all went. That didn't mend self-relief, so they may have been innocent.

**An announced cutover** (`479c5cc`). The coordinator told every node of a split's cutover, and the taker sealed 70 ms later, so that no append would be held for the
rush described below. In run 10 the other topics waited 34 ms after the seal, against 115 in run 9. But the rush itself now made them wait 37 ms before it, and
the second was no better than runs 6 to 8. Slow-gossip still had its four ring versions at once. It may yet pay where nodes don't share their cores.

## The cause that remains

[A later entry](route-versions.md) removes this rush.

What is left is about 100 ms after the cutover, in which **all** topics wait 30 to 60 ms. It is
[the rush that we met among 400 nodes](cutover-at-scale.md#why-everybody-felt-it): the first promise makes all 24 nodes fetch the new ring at once, and hold
their appends until they have it. Each runs code that it has hardly run before, and passes the news to five neighbours. A profile of the whole machine showed the peer
links, the table's threads and the compilers rising from about 1.5 cores to 8 for 50 ms, on a machine with 7 to spare. A node's fetch took about 10 ms, and over 40 on
one of the nodes that we looked at.

A p99 of 25 ms allows only 10 ms' worth of a second's appends to be slower, so this alone misses the limit, and so does the copy in a bad run.

| option | verdict |
| --- | --- |
| Less inlining, which [helps nodes that have one core](cold-destination.md) | The compilers took 0.3 to 0.4 cores less, and the I/O threads 0.4 to 0.5 more. The split's second was better in one pair and worse in the other. Not for `jvm.options`. |
| Higher thresholds for compiling, so that the rush crosses fewer | On the small model a bystander compiled 9 and 11 methods at the cutover instead of 12. Dropped. |
| A longer linger | It saves a fifth of the servers' CPU and steadies the burst, but not the cutover. Quiet topics wait for it, so the default stays. |
| A node that has fetched the ring passes it on only at its next tick | Rumours are most of the rush's messages. Not built. |

## Wrong guesses

- **That the machine was full.** Eight cores were idle all through the burst. Single threads were full, and the load's JVM was stopped.
- **That a better steady state would carry the split's second with it.** Run 5 had the best burst and one of the worst splits.
- **That taking those four changes out would give self-relief its limit back.** It then had 279, 81 and 167 ms. We hadn't timed it before this work began, so the cause
  may be polling, or the metrics, quotas and partitions that had just been added to an append's path.
