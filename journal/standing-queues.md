# Keeping no standing queue, and serving the oldest first

## The problem

At full size the hot owner fell 7% short. Independent testing found that its log writes then took 520 ms where a round trip took 38, and that each step of the split waited behind them.
Most writers waited 1 s and a few 30 s. In a ramp, one topic stopped at about 30,000 appends a second.

## How much a log has under way

The log took in appends until 16 MB were under way. A bound by time is easy, but a slow write can also mean far or slow disks, and then a bound lowers the rate. `WriteWindowTest` drives a real `OwnLog` with 20 MB a second over a model of a link.

| longest write or hold, ms | a window of 20 ms, two writes and the longest silence | the same, only after 200 ms of slow writes | and a probe cuts the open entry at once |
| --- | ---: | ---: | ---: |
| the link is 7% short, with a delay of 1 ms: write | 41 | 43 | 43 |
| the same with 38 ms | 149 | 184 | 173 |
| its share of the link's capacity | 96% | 96% | 97% |
| the link falls to a quarter: write in the first 2 s, and later | 315, 81 | 691, 81 | 720, 81 |
| a quarter of the writes take up to 60 ms: hold | **48** | 0 | 0 |
| a quiet log 20 ms from its disks gets the whole load: hold | **51** | 0 | 0 |
| the delay jumps to 100 ms: hold | 166 | 166 | 101 |

The first form was wrong for the machines that we care about: it held appends back where writes were only erratic. The last column ships, with the change below. Its price is one hold of one write's time when all disks become slow, and a longer queue at first in a steep overload.

**On real processes that form still kept a queue.** With `short-link.yaml` cut to 6,000 appends a second and 62 Mbit/s, log writes took 260 to 320 ms. A full entry needs 128 ms on that link, which counted as a silence, widened the window, and kept entries full.
Without each entry's own time, and with at least 64 KiB instead of 128, they took 70 to 130 ms at the same rate, and the median of the node's other topics fell from 410 to 180 ms. That is one run of each, on a busy machine.
In the model the quarter link's later writes fell from 81 ms to 30. We don't know what makes up the remaining 70 ms. A probe may meet what the third copy still has queued.

We didn't build a plain window of so many entries, since entries grow with the backlog. Nor did we let the third copy lag so as to spend a full link on the two that acknowledge. That would give half as much again for a few seconds,
but acknowledged entries would be on only two disks meanwhile. Passing entries from one copy to the third needs a new protocol between bookies.

## Who waits

Appends that the window holds back stand in a line for each partition (`PartitionLines`). Every kind of request stands in those lines, and not only appends: a deletion that passed a producer's first batch would let that batch into the topic's next life.
We first meant to have one line, which quiet partitions would pass by their measured load. But a quiet one that once got into that line would never get out, since its later requests must keep their order.

That isn't enough, because a connection is answered in order and a relay's message as a whole. So the owner names its hot partitions, and the client sends to the others directly, over a connection of their own.
**Our first client guessed the hot partition from its own appends.** In one run of `short-link.yaml`, the node's other topics then had a median of 272 ms and a p99 of 1,844, against 822 and 2,142 for the hot ones. A client's busiest topic is often not in the hot partition.

## Why some writers waited 30 s

Two rules gave every writer an equal amount, which leaves the whole shortfall to the busiest.

**The client** cut relayed requests to 4 KiB once they took 500 ms. Now a request carries a share of the waiting topics, which falls with the square of the wait beyond 400 ms. Every writer sees the same wait, so all fall equally far behind.
Sending each request's age to the owner would be exact, but a relay's message is answered as a whole, so the owner couldn't use it. `OldestFirstTest` has 100 real appenders with 15,000 appends a second, and a tenth of them are 80 ms away.

| each writer's worst wait: median and highest, ms | dd0c27e's client | sharing from 250 ms | from 400 ms, which ships |
| --- | ---: | ---: | ---: |
| relayed, the owner takes 14,000 for 15 s | 990 and **7,599** | 1,965 and 2,366 | 1,902 and 2,299 |
| relayed, 8,000 for 8 s | 4,853 and 6,754 | 5,438 and 5,839 | 4,996 and 6,106 |
| direct, 14,000 | 2,411 and 3,259 | 3,575 and 4,041 | 3,138 and 3,431 |
| direct, 8,000 | 4,562 and 5,296 | 5,869 and 6,261 | 5,498 and 5,762 |

Direct writers are a little worse off in this model, whose owner pays three appends' time for each request. Their requests used to have at least 32 topics, which was most of a backlog here.

**The node** read requests of 8 KiB or more only while its log had little backlog, and small requests kept that backlog up. That rule protects a small writer from a flood, which contradicts serving the oldest first.
We kept it for floods: large requests can now always have half of the queue, and the size from which a request is large grows with the wait. Writers that together want over half of the log, at over 300 KB a second each, are still treated as a flood.

## What held one topic to 30,000 appends a second

It was a window for each round trip. A request carries one batch of a topic, a batch had at most 256 KiB, and a client whose requests queued had only two unanswered. That is 30,000 records of 390 bytes for a round trip of 45 ms.
A topic with a full batch waiting may now have all five of its batches under way, and those have up to 768 KiB once its appends are 100 ms old.

| one topic is offered 60,000 appends a second for 3 s, in the model | dd0c27e's client | now |
| --- | ---: | ---: |
| acknowledged a second, and the worst wait, 40 ms away | 39,376, 1,047 ms | 57,580, 172 ms |
| 100 ms away | 25,640, 1,735 ms | 56,543, 247 ms |

This doesn't show that the writer's own machine had no part in the ramp.
