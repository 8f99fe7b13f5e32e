# What broke at 400 nodes

## The problem

Everything worked on one machine. On 100 machines of 4 cores, with 1,000 producers, several things didn't. Each was
found by running `kestrel.yaml` or a tenth of it, and reading the logs, the threads' CPU and the machines' packet counts.
[The record of runs at scale](runs-at-scale.md) has the machines and the results. Each figure here is from a single run, and
these machines differ from each other by more than many of the options do.

## A restarted cluster that admitted one node a second

After the first power loss every promise held, but 125 nodes were still down 100 s later, and appends waited up to
102 s. The nodes were running, and their requests to join were acknowledged by TCP. The coordinator's log showed exactly
one join after each other commit, and its one network thread had used 80 s of CPU in 165 s. Three things fed each other:

- That thread encoded the table anew for each node that had fallen behind. Its other answers came late, so more nodes
  thought themselves out of touch and asked for news. Now the bytes for a version are made once (`Encodings`).
- As far as we can tell, it accepted one connection in each turn of its loop, and a turn took up to a second. The
  rest waited in the kernel's queue. Now it accepts all that wait.
- Clients sent their whole backlog again every 100 ms: 241 million refused attempts, and 120 MB/s from each load
  machine. Now a node that has stored nothing for 1.5 s gets one small request at a time, at gaps that grow to 1 s, and
  so do attempts to connect. The price is up to a second more after a long outage.

With all three, the 400 nodes rejoined within 4 s of each other, and 12 million attempts were refused. We didn't time them apart.
We first blamed the clients alone, but nodes went on trickling in after the clients had gone quiet.

## The hot owner evicted for being busy

In four runs in a row, the hot owner was evicted while its topics' history was written: "its log is stalled". The log was
working, but its oldest entry had been queued for over two seconds. Its heir then got the same load and a replay on top.
A log now counts as stalled only since it last made progress, and that eviction hasn't been seen since. The price: a log
that trickles, with an entry at least every half second, is left alone.

## A thousand clients that never batch

Each producer sends the hot node 45 appends a second, so a linger of 2 ms batches nothing, and the rule that lengthens it
counted unanswered requests, of which each client has only one or two. Now slow answers count too: the gap is twice what
the smoothed round trip exceeds 10 ms by, and 40 ms at most. The hot machine then sent 33,000 packets a second for
45,000 appends. That was less help than we hoped, and we blamed the bytes: 100 MB/s out, for 17.5 MB/s of payload, mostly
three copies with headers and checkpoints. That was [a wrong guess](cutover-at-scale.md#the-hot-machines-network).

## Copies that count round trips

A copy takes one chunk in each round trip, which on one machine is a few milliseconds, and from a saturated machine 30 ms
or more.

- The sealed pass needed several chunks, and the pause was 226 ms. Passes after the first now take chunks four times as
  large. The pause was then 10 and 42 ms, though on roomier machines.
- A copy paced to 1,000 topics a second asked for 50 at a time. From an heir that was working off a backlog it took 78 s
  instead of 25, though the split was just what the heir needed. It now asks for as many as the last round trip was worth.

## Sizing

The lab took any machine under 6 cores for a crowded one. On 10 machines with 40 nodes and the full hot partition:

| nodes' JVM | `log.linger` | hot p50 before the split | split | worst second's p99 | machines' CPU, median |
| --- | --- | --- | --- | --- | --- |
| small, serial collector | 8 ms | 893 ms | 12.6 s | 3,310 ms | 2.3 cores |
| ZGC, 1 GiB | 15 ms | 27 ms | 3.8 s | 717 ms | 1.9 |
| ZGC, 1 GiB | 35 ms | 63 ms | 4.4 s | 872 ms | 1.6 |

The small hot node spent 25 s in collector pauses. We settled on 20 ms. At full size, ZGC's cycles lined up with the worst
seconds before the split (1,311 and 623 ms in two runs), since the machine had no core to spare for them. With G1 the next
two runs had 328 and 196 ms, so a fleet's well-filled machines now use G1.

## The lab's own faults

- Each part counted its servers' pages every second, and used 13% of a core. It now does so once.
- The tailed topics are every 50th, so with 30 load machines only 3 had any, and those ran out of sockets. We let each
  machine sample its own topics, but then each tailed its busiest, which tripled the reads. That was undone, and the runs
  use 29 machines.
- The checker once reported two owners. It compared two load machines' times, and their clocks had drifted 144 ms apart,
  where it allows 100. We set the clocks rather than allow more.

## A second round, on slower machines

Seven more runs, on 50 machines of 8 cores. Every machine now noted its CPU and TCP counters each second, and each load
machine listed its slowest appends with their attempts.

The first two needed over 90 cores, where the same workload had needed 57, and we took it for a regression. So we ran the
old commit on the same machines. It needed 99. The machines had changed, and today's build is a little cheaper. The old
one's split was quicker, though: 3.4 s against 6.0.

### One lost machine saturated the other 49

Closing the hot log took 1.8 s. In those seconds *every* machine went from 3.3 busy cores to 6.9, collections of 20 MB took
up to 628 ms, and a healthy node was evicted. Each machine was accepting 450 connections a second: a thousand clients, each
asking for the ring every 50 ms. The question is a Metadata request, so each answer listed all 400 brokers, which our client
never reads.

Such an answer now lists none. The machines then went to 5.0 cores, and the log was closed in 0.7 s. Asking less often, or
over connections that are already open, would save more. But the first delays the news, and the second puts it behind held
appends, so we left both. Later, nodes were made to [hold the question](client.md#finding-the-new-ring).

### A copy that was slowest when most needed

A round trip to the overloaded heir took about 1.5 s, and each brought 512 topics, because the pace's allowance for slow
round trips was capped at one chunk. So the split that would have halved its load took 79 s, and it never caught up.
Chunks had also been cut from 256 to 160 KB for ZGC's sake, which may be why a calm split had become slower.

A pull now asks for one chunk for every 25 ms that the last took, up to 8, and the giver allows up to 1 MB. With prompt
round trips nothing changes. Several pulls at once would do more, but a copy's cursor would then have holes. The paced split
took 35 s, and the calm one 3.6. With this and the shorter answers, the worst wait fell from 8.1 s to 4.6, and recovery took
17 s. We didn't time them apart, and the two heirs were on different machines.

### A heap that grew inside a pause

During a read-back, a node was evicted after a pause of 1,006 ms in which G1 had grown its heap by 670 MB, all of which the
JVM touches at once. A fleet's nodes now grow it only for need. That didn't end evictions in the read-back: one of the three
later runs had two. The other long pauses that we looked at were waits for a core, such as 470 ms for 80 ms of CPU.

### The compilers' low priority wasn't on

`-XX:CompilerThreadPriority=15` does nothing on OpenJDK 17.0.15 without `-XX:ThreadPriorityPolicy=1`: `ps -Lo ni,comm` shows
the compilers at 0. We had even made the second run without it, to see what it cost. One run had both. The destination's first
seconds then had a p99 of 155 ms or less, against 549 and 569 in two runs without. But at least 17 nodes were evicted while the
cold cluster wrote the topics' history, against 2 in a run that started about as late. One run can't settle that, so the
option was removed. We had believed that it worked because we saw niced compiler threads, which were another cluster's.

### The waits of just over a second

They didn't come back, so there were no attempts to read. But in the last of the earlier runs, each of the two fell on *one*
load machine of the 29, where some 140 and 220 appends to quiet topics waited over 0.8 s, and its generator was on time. An
eviction, a collection or a ledger roll would have shown on all 29, and a lost SYN holds up only the few appends of one new
connection. That leaves the path between that machine and some of the servers.

The later runs had one like it, of 0.7 s. It hit the nodes of one machine, from 11 load machines, on first attempts that were
sent at once. That machine counted 88 TCP timeouts in that second, and no stall of its cores or disk. So we put both down to
the tunnels, without proof for the earlier ones, and changed nothing.
