# What broke at 400 nodes

## The problem

Everything worked on one machine. On 100 machines of 4 cores, with 1,000 producers, several things didn't. Each was
found by running `kestrel.yaml` or a tenth of it, and reading the logs, the threads' CPU and the machines' packet counts.
[docs/at-scale.md](../docs/at-scale.md) has the machines and the results. Each figure here is from a single run, and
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
45,000 appends. That was less help than we hoped, because its tunnel is busy with bytes as much as with packets: 100 MB/s
out, for 17.5 MB/s of payload. Most of that is three copies, with headers and a quarter of checkpoints. Slower checkpoints would
save up to a seventh, and double the replay that is already too long, so we left them.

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
