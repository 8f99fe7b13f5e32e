# From the client to the owner's thread

## The problem

Of hot-split's median wait of 3.9 ms, 1.3 ms were outside the owner. The client gathered appends for a linger of 2 ms whenever a request was unanswered, which on a busy connection is always.
A gateway left at least 1 ms between two requests, and more with each unanswered one. And the Kafka port's threads were the largest user of CPU in mixed-traffic's burst: 5.0 to 5.5 of 16 to 19 cores.

## What the port's threads spend

These are from a profile of hot-split on a busy machine.

| | requests a second | cores | for each request |
| --- | ---: | ---: | ---: |
| the hot node | about 20,000, with 45,000 appends | 0.50 | 25 µs |
| eight cool nodes | 4,400, each with one append | 0.57 | 130 µs, with their readers' requests |

On the hot node half is system calls: 25% writing, 13% waiting and 12% reading. So the floor for this many requests is about 12 µs each, and we are at twice that. A cool node runs the same code at five times the
cost. We take that to be cold caches, since each request wakes a thread twice.

## What was changed

| change | what it gains by itself |
| --- | --- |
| The client sends at once while at most one request is unanswered. An answer releases what has gathered, and the linger only bounds the wait. | It wasn't timed apart from [the log's new schedule](append-path.md). By arithmetic the mean hold falls from 1 ms to about 0.2. |
| The gateway does the same, and then leaves 0.2 ms, doubling with each unanswered request. | Not timed apart. |
| A Produce response is written from two numbers for each batch (`ProduceAnswer`). | In a loop, with 100 batches to a request: 109 to 130 ns and 99 bytes for each, against 169 to 216 ns and 522 bytes. With one batch, 269 to 347 ns against 354 to 424. |
| An item's page is found in an array instead of a tree (`ItemPages`). | In a loop over 55,000 topics on a busy machine, an append's three look-ups took 546, 352 and 459 ns, against 548, 396 and 564. The tree was 12% of the nodes' threads in a profile. |

## Whole workloads

These are single runs of `5f6353d2`, cut to between 14 and 24 s, with stock-clients' faults left out. **The host withheld 6.5 to 8.7 of the 32 cores throughout**, and no older commit ran beside them,
so they show neither a gain nor a loss. All kept every promise.

| workload | figure | target | measured |
| --- | --- | ---: | ---: |
| self-relief | worst second's p99, ms | 40 | 606 |
| stock-clients | the same; it was 61 before the split | 15 | 64 |
| overloaded-split | worst wait, ms | 500 | 1,663 |
| slow-gossip | worst wait, ms, with four ring versions or more | 300 | 89 |

Sending sooner makes more requests. Whether that harms an owner with one core is still open, and `workloads/extra/compare` on a quiet machine would settle it.

## An overloaded owner

In a profile of `overloaded-split.yaml`, on a busy machine, the source's one core went to the node's thread (0.35), the collector (0.21), the compilers (0.14), the Kafka port (0.08) and its bookie (0.07). Requests are full
there, so the port no longer matters. The survey and the copy were a tenth of the node's thread. The worst wait is the backlog of the two seconds before the split is asked for, and only a cheaper append can shorten it.
A higher `SoftMaxHeapSize` should give back much of the collector's share. It costs every node that memory, and wasn't tried.

## Options that weren't built

| option | why not |
| --- | --- |
| One request at a time, as in Nagle's algorithm | The answer comes just after the owner has cut its next entry, so the next request waits a whole write for the one after. That makes three writes an append, where sending at once makes one and a half. |
| Two requests at a time for the gateway, with no timer | Its one connection is never short of appends, so both would leave just after an answer, with the same result. |
| One thread for a cool node's writers, which reads their sockets only just before the log writes | By our count it takes an entry from 7 wake-ups to 3 in mixed-traffic's burst, which is up to 2 cores. But connections must move between threads when a node turns hot, and that is the cutover's own moment. It is the largest gain left on this path. |
| Netty's native transport on the Kafka port | The JDK's selector and locks are under a tenth of these threads. But that transport reads a half-closed socket to its end even while reading is paused, and the bounds on memory and the checks for hang-ups would have to be proved again. |
| Several attempts at once for one partition in the gateway | A batch still waits for the attempt before it, so a producer with few partitions waits up to one more round trip. [The reasons](gateway.md) stand. |
| Letting a small backlog follow its scout in one request | It would save one of three round trips [after a failover](cold-destination.md#what-is-left). Sending all at once [has been worse before](failover.md), and only a run with hundreds of clients on many machines can decide. |

## Wrong guesses

- That the response's objects were an eighth of the hot node's I/O threads, as the profile said. For a lone append most of that is fixed cost, and stayed.
- That the source wrote its line about each chunk to the server's log on the node's thread. It only builds it there.
