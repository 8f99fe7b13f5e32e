# A cutover that touches two nodes

## The problem

A client named its ring's version in every request, and a node that was behind it held the request while it fetched that ring. After a cutover all clients learn the new ring
within milliseconds, and each talks to every node. So [all nodes stopped at once](lone-appends.md#the-cause-that-remains), though only two of them had anything to do with the split.
It also made every append depend on the coordinator, or on a peer, for that moment.

## The options

| option | verdict |
| --- | --- |
| Spread the ring before it takes effect | [Built earlier](lone-appends.md#what-was-built-and-taken-out-again), in `479c5cc`. It moved the rush and kept it, and it costs a message to every node. |
| Name only the route's epoch, in the old field | A refusal brings the routes that have changed since the version named. That would be most of the ring, with every refusal. Not built. |
| Name an epoch for each topic | Exact, but it adds bytes to every batch, and a fetch session doesn't name its topics again. Not built. |
| **Name, beside the ring's version, the last version that gave this node a route** | Chosen. It is one number for a request (`Ring.routeVersion`), and an update changes it only for the nodes that it names. |

[We had rejected this once](cutover-at-scale.md#options), reading the first promise as "a node whose ring is older than the client's refuses". But the promise is about the append's own topic,
and a stock client names no ring at all. What makes it hold is the seal and the log's fence. Both checks of versions remain: a node refuses a request that names a version which it
hasn't reached, and one that names a version from before the partition became its own.

The version goes in a tag of its own, and relays pass it on in a field of its own. An older node ignores both, and holds requests as it did. Changes to topics and groups still name the whole ring's version,
because [it dates them](../docs/internals/late-requests.md). They never made a node fetch it.

The simulator's clients now name route versions. `StaleRingTest` has a node that hears nothing of a split and goes on serving, beside the one that is named the newer version and refuses.

## Measured

We timed `4723c362` and this change alone alternately, on `mixed-traffic.yaml` cut to 25 s and one record of history. **The comparison failed:** in four of the six runs the host withheld
7 to 11 of the machine's 32 cores, and waits were in seconds throughout. All runs kept every promise.

| | before | after |
| --- | --- | --- |
| cores withheld | 0.4, 10.9, 7.1 | 7.5, 8.7, 0.7 |
| worst second's p99 from the split on, ms | 393, 5,472, 1,212 | 6,849, 3,408, 159 |

The last run still showed where the time goes (`measure --worst-moments`), and it wasn't where we had thought:

- **Before the cutover, appends waited 120 ms at the source.** Its thread served at most 64 requests between two steps of the survey or the copy. That is plenty when a request holds many appends, but
  with lone ones it is 0.3 ms of work. The thread now [gives each side a millisecond](append-path.md), and a survey rests after each step. A profile of hot-split put the survey and the copy at only an eighth of a core over the split, so the copy's own pace stayed.
- **0.4 s after it, appends to all nodes waited 150 ms.** No node was fetching a ring for a client then. We suspect the one disk that they share, and didn't prove it.

## Connecting early

Live readers already connected to a split's destination during the copy. Writers and gateways now do too, unless they use relays. The lab's writers are connected to every node anyway,
so no workload shows a gain. It spares a writer with few topics a TCP and a TLS handshake and a login inside the pause.

The refused append's extra round trip stays. The refusal leaves the source no later than the last chunk does, so the retry travels while the destination can't serve yet. Forwarding appends from
the source would save nothing on one machine, and would add a second path by which a late copy can arrive.

## Why slow-gossip missed its limit

In two of four runs of `4723c362`, `slow-gossip.yaml` had worst waits of 7,176 and 524 ms against 300, and three ring versions at once instead of four. The other two had 85 ms, like `5ad369d`.

We read every change to `core/gossip` since then, and the loop in `TableFeed`, and found no fault. A short answer is still sent at once, helpers take only long ones, and the thread doesn't rest while it holds a rumour.
The first run's generator was itself 3.9 s late, and the second was on a crowded machine. We didn't have those runs' logs, so what follows is inference.

The design did make such a stall worse. Clients forced each new ring on all 24 nodes, so slow gossip lasted only until a node's next append, and every append waited for the coordinator's answer.
Two holds of 250 ms make about 524. It also left the number of versions in use to the few clients that hadn't been refused yet, which depends on timing. Now nodes do stay behind for as long as gossip takes.
