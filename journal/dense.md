# A dense cluster

## The question

The next target is 120 nodes in three zones, with 10 million topics, 2 million appends and 1 GB a second. `workloads/dense.yaml` is a quarter of it.
One machine of 32 cores holds a fifth of that quarter, but only a fifth of its hot partition, and with no relays, no network and one disk.
Only more machines can say whether an owner carries 250,000 topics and 100,000 appends a second from 2,500 producers, what its four-way split costs, and what breaks first.
The smallest cluster that answers this is the workload's own: 30 machines of 8 cores for the nodes, with 3 for the control plane and about 90 cores for the load.

## On one machine

`dense-one-machine.yaml` is that fifth: 6 nodes, 500,000 topics, 100,000 appends and 50 MB a second. It ran once on an idle 32-core machine, at `8507bddb`, and kept every promise on 10 server cores.
A typical second's p99 was 8 ms, and the split's 34 ms. The split took 0.55 s, and its largest child had 27%. **One second missed the limit of 100 ms, with 272 ms.** It came five seconds after the split, on hot and other topics alike.
All copies share one disk there, which wrote 440 MB a second, and the host withheld CPU. We didn't find out which it was.

## On many machines

The machines were virtual, and all traffic went through tunnels that use their own cores. The workload was unchanged, and the first two runs had the flight recorder on. The commits differ in other work too. Each column is one run, on another set of machines,
so the columns can't give any one change's gain. Hosts took up to half of a single machine's CPU. Every run kept every promise, read back all its 52.5 million appends, and evicted no node.

| | limit | `8474038c` | `a1bc21d5` | `b4be3ede` | `16672fde` | `3c3461bc` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| has these of the fixes below | | none | 1 to 3 | 1 to 5 | 1 to 6 | also [the slow owner's](slow-owner.md) |
| load machines, and their cores | | 11 of 8 | 11 of 8 | 23 of 4 | 23 of 4 | 23 of 4 |
| worst one-second p99, s | 0.1 | **15.0** | **3.1** | **43.3** | **22.3** | **18.6** |
| worst wait, s | 1 | **38** | **27** | **64** | **37** | **37** |
| median wait, ms | | 76 | 30 | 43 | 55 | 27 |
| the hot topics' median as the clock started, ms | | 4,194 | 34 | 6,619 | 11,665 | 10,682 |
| the same in the last second | | 82 | 28 | 54 | 53 | 69 |
| split, s | 5 | 4.0 | 2.2 | **7.3** | 2.6 | **6.1** |
| largest child's share | 0.35 | 0.29 | 0.27 | 0.26 | 0.27 | 0.27 |
| other topics' p99, after over before | 1.2 | 1.05 | **12.5** | 0.90 | 0.13 | 0.08 |
| attempts refused or unanswered, millions | | 6.5 | 0.2 | 10.9 | 10.2 | 0.26 |
| server cores | | 59 | 48 | 50 | 50 | 42 |

**No run met the limits on waits.** In the first four sets, a bare packet between some neighbours took over 100 ms in an average second, and in the last over 50. But that doesn't explain waits of half a minute.

## What broke first

1. **Every node relayed for every other.** An ordinary node here has 13,000 appends a second, which is above `relay.above`. So every append made an extra hop, no machine was spared a packet, and one slow owner filled
   the relays' memory for all. Among busy nodes an owner was made to need twice the mean, which comes with the answer to its heartbeat. In the second run only the hot owner and its children used relays.
   A higher fixed limit would have taken relays from Kestrel's children, which need them.
2. **The hot owner's collector never rested.** With 330,000 topics, what is alive doesn't fit under the shipped soft limit of 512 MB. ZGC ran a cycle every 0.6 s, on 1.7 cores. `SoftHeapLimit` now raises the limit,
   and in the second run there was a cycle every 3 s, on 0.3 cores. Without any soft limit every quiet node would grow to 4 GB.
3. **Followers came and went every second.** A node that stalls reports a low rate, and was given a log to replay for it. A follower must now be quiet by its average as well.
4. **The hot owner's thread waited for memory.** It was 74% busy with 111,000 appends a second, nearly all in cache misses. A relay's requests hold one append each, so nothing was prefetched.
   We fed a real owner of 330,000 topics in memory, 24 appends at a time, in five rounds that took turns. An append took 2.7 to 3.9 microseconds as it was, 2.2 to 3.1 with the old prefetch for the whole message,
   and 1.9 to 3.1 with a loop for each step of the search. That is 14 to 35% less in each round.
5. **One destination named twelve other relays than its source.** We think it judged by requests from before the cutover, which a unit test reproduces. It now goes by a period's last requests.
6. **The first fix set a trap.** It compared requests with the mean of appends. In the third run the source, swamped and so getting few requests, gave up its relays after the split. Its tunnel then stayed 95% busy, and its appends took 3 s
   for the next half minute. It now compares appends, with 1.5 times the mean. In the fourth run the source and its children kept their relays. Two ordinary nodes on slow machines also used them now and then.

**A wrong guess.** The first profile put 30% of the hot thread in binary searches. Its samples had slid to the nearest loop, and the collector was marking all the time. With exact samples they are 13%.

**Not ours.** In the second run, one load machine lost 31 to 48% of its CPU to its host, and a tunnel's one thread is 85% busy even on a healthy one. Its appends to ordinary nodes took 500 ms on average, against about 20 from seven of the others.
That machine was the whole tail after the split, so later runs had twice as many load machines of half the size.

## What still breaks

In three of the first four runs, the hot owner fell behind at the cold start and stayed there, with millions of attempts repeated. [That has been mended](slow-owner.md), and the last run repeated one append in 200.

**It missed all the same, because its owner was too slow.** The host took 25 to 38% of that machine's CPU. The owner was due 113,000 appends a second, and the cluster fell short by about 22,000 in each second until the split.
The backlog was gone 15 s after that. So this workload asks of one owner about all that such a machine can do, and the machine that it draws decides the result.

- Writers don't wait equally. While the median wait was 11 s, the p99 was 36 s. That is probably because each gets the same window, whatever its load.
- Some hot appends waited 4 s in the 55th second, long after the split. We don't know why.
- One ordinary node took and dismissed relays every two seconds during the warm-up.

## What limits the full size

This is arithmetic from the runs above. An ordinary node has the same appends, bytes and topics at four times the size, and its machine was half idle. What grows is this:

| | at this size | at full size | its limit |
| --- | --- | --- | --- |
| a partition with a fifth of the traffic | 100,000 appends a second | 400,000, on a million topics | **One owner.** Its thread would be full at 150,000 a second on these machines |
| relayed appends for each of 12 relays | 8,000 a second | 33,000 | A tunnel's thread, at about 50,000 requests. A split's children keep their parent's relays, so splitting doesn't help those |
| producers, and so connections at each node | 2,500 | 10,000 | A node accepts 8,192, so it needs gateways. Each producer then sends a node under two appends a second, so none share a request |
| bytes that the busiest disk takes | 110 MB a second, against a mean of 40 | about 300 for the hot log's three | A log's bookies are drawn at random. In 100 s, disks got from 3 MB to 10.9 GB |
| records kept for a week | 650 TB in all copies | 2,600 TB, or 22 TB a node | The disks' size, and repair's pace after losing one |

So the hot partition comes first. It can't be allowed to grow to that size, and [the policy](automatic-splits.md) has to split it on the way. The control plane isn't near a limit, since it [has run 1,000 nodes](control-plane-at-scale.md).
No run here had zones. With three, at least two of each entry's copies cross between them, which is over 2 GB a second.

## With relief, and at four times the load

80a350a ran with [one more fix](spare-nodes.md#a-burst-called-spares-up) and default settings, once for each column, on 2027-01-10. Thirty machines of 8 cores had the nodes and the control plane, and 60 of 4 cores made the load.
`workloads/extra/dense-four-times.yaml` has four times the topics, appends, bytes and readers, and the same 2,500 producers.

| | limit | `dense.yaml` | four times that |
| --- | ---: | ---: | ---: |
| appends a second that were due, and taken | | 500,000, all | 2 million, and **1.0 to 1.3 million** in three looks at `cleave top` |
| worst one-second p99, s | 0.1 | **2.1** | not reported |
| longest wait, s | 1 | **4.6** | about **130**, at six of the load machines |
| typical wait | 37 ms, by the bare round trips | 94 to 104 ms | about 44 s, at those six |
| the operator's split, s | 5 | **5.9**, of which 3.5 before its intent | not reported |
| largest child's share | 0.35 | **0.57** | not reported |
| a bare round trip: half and 90%, ms | | 18 and 52 | not reported |
| Cleave's cores on a server machine, of 8 | | 1.7 | 1.7 |
| evictions | 0 | 1 | 2 |
| promises | | all kept, with 52.6 million appends read back | **not checked** |

**The machines' network gives way first, already at the single load.** A bare round trip takes 4 ms beside Kestrel's traffic and 18 ms beside this, and 80 of a typical append's 94 ms were on the way to its owner and its copies. Two fifths of all cores were idle.
At four times the load, the median server took in 158 MB and sent 116 MB a second, in 31,000 packets. The one thread of its tunnel was then 74% busy, and over 89% in a tenth of the looks. The load needs about twice that.

One owner is no longer the limit, since Cleave divided the hot range within 5 s of the traffic's start. The earlier runs' worst seconds were 3 to 43 s, on other machines. The operator's four-way split was of a small piece, which probably held one busy topic.

These gave way next, at four times the load.

1. **Connections.** With 10,000 producers, nodes reached their 8,704 and refused clients, as the arithmetic above said. That run was ended. With 2,500, 21 of the 30 nodes still refused some, so a late client must hold several. We haven't found which ones.
2. **Relief doesn't see that the network is full.** It holds back by the CPU in use, which was a fifth. So it made 216 moves at the single load, and at four times that it emptied four machines as slow, while all were. Whether that helped or hurt wasn't measured.
3. **Two disks filled,** with 22.5 GiB each, near the end.

The larger run has no verdict, because its backlog and read-back outlasted the 100 s for which we let the servers stay. We ran `kestrel-ramp-50.yaml` with too short a stay as well, and [repeated that](where-the-time-goes.md).
