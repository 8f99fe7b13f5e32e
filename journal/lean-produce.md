# A lean path for Produce

## The problem

A lone append made 6.4 KB of garbage in its owner, four fifths of it in the Kafka port. A throw-away port without Netty and without safeguards had taken 43% off the owner's CPU.
The aim was that gain with every safeguard kept, and with one parser.

## What was built

| change | what it replaces |
| --- | --- |
| `ProduceRequest` is a flat list of batches that stay in their frame. Gateways use it too. | Kafka's classes for topics, partitions, records and the header. `ProduceRequestTest` compares the two parsers on sound and damaged requests of every version. |
| `ProduceAnswer` writes every version itself, into an array of its size (`FlatAnswer`). | A cache of 550 bytes for each answer, a pooled buffer, and for versions before 9 and for older Java clients a dozen objects for each batch. |
| Small responses are gathered and written straight to a plain socket (`SocketShortcut`), in one task for all of a thread's connections. | A promise, a listener and a place in Netty's queue for each. TLS, large responses and whatever a socket doesn't take still go that way. |
| The memory for responses hears only of small ones that have to wait. | Two of a request's four visits to a lock that all threads share. |
| The node fetches 16 lone appends' topics into the cache together. | One miss after another. |

## The runs

They alternated on an idle 32-core machine against e702db54, and include [the quiet writers' thread](quiet-nodes.md), which serves the five cool nodes. Lone-writers was cut to 18 s of warm-up and 17 s, and the cores are those of 6 s before the split.

| lone-writers | before | after |
| --- | --- | --- |
| the Kafka ports' cores | 2.88, 2.95, 2.83 | **2.07, 2.10, 2.19** |
| the nodes' threads | 1.24, 1.27, 1.23 | 1.11, 1.14, 1.14 |
| all servers' cores | 7.08, 6.98, 7.04 | 6.12, 6.01, 6.05 |
| median wait, ms | 4.1, 4.3, 4.2 | 3.9, 4.0, 4.0 |
| the worst second from the split on, ms | 13.6, 50.9, 38.9 | 11.6, 11.8, 16.8 |

One run after the change had two seconds of 44 and 26 ms before its split, so the last row shows little. **The target of 3.5 cores is missed.** An append among many allocates 1.5 KB instead of 2.3 (`AppendCostIT`),
and a lone one on a hot owner about 5.2 KB instead of 6.4, in one sampled run of each. The changes weren't timed one by one.

## What is in the way

This is one profile of the port after the change, with 45,000 lone appends a second on 2,000 connections, on a busy machine.

| | share of the port |
| --- | ---: |
| the kernel: writing 30%, reading 10%, polling and sleeping 8% | 48% |
| the JDK's sockets and selector, and Netty's reading | 23% |
| admitting a request, and the connection's bookkeeping | 12% |
| parsing, hashing and checking | 8% |
| answering | 8% |

No method stands out. A request touches about 45 objects of a connection that was last used 40 ms ago, so we take most of the time outside the kernel for cache misses. The trial's port had one object for a connection.
That would mean our own sockets, and TLS without Netty, for about a fifth of the port.

## A wrong guess

We meant to give the node all of a turn's requests in one call. But stock clients' lanes rely on the order of calls across connections, and the call was never the cost. The node drains its queue in turns already, and only lacked the prefetch.
