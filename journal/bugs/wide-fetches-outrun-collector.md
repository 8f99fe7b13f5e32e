# Very wide fetches made a node's threads wait for its collector

Status: fixed.

**Found by** the developer who fixed [the evictions by wide questions](wide-questions-evict-node.md), with real processes.

**How it showed.** Thirty connections of one tenant sent fetches of 200,000 partitions for 25 s, to a node with a heap of 2 GB on an overloaded machine. Its threads, the node's own among them,
waited 23 times for memory, for up to 1.9 s.

**Cause.** A node bounded what open requests hold, but not how fast they allocate. A collector that is short of CPU took up to 7 s for a cycle, and the heap filled meanwhile. Halving the memory for what requests name hadn't helped.

**Fix.** `WideRequests` spaces out a token's fetches, lookups and commits of 16 KiB or more while over half of the heap is in use, or is about to be for that token's open ones.
The token may then use up the free heap in 10 s. A request waits before it is read, so it holds no memory, and none is refused.

**Cost.** While the heap is that full, a token's wide requests arrive at 0.8 to 3 MB/s with the usual heap, and the requests behind them on their connections wait too. Nothing changes with an emptier heap,
at a gateway, or with a collector other than ZGC.

Garbage that hasn't been collected yet counts as in use, and the rate is in proportion to the heap: 0.1 to 0.4 MB/s with 512 MB. So honest clients of a small heap pay too. An independent tester of the clients saw
`endOffsets` and `readAll` take 4 to 16 s with a heap of 512 MB that was up to 92% full, mostly of garbage, and 0.5 s with 1 GB. The spacing is the likely cause, but that wasn't confirmed.

**Test.** `WideRequestsTest`, which fails without the wait. It replaces a test that only counted a fetch's allocations, which are as they were.

**What was run.** In two runs of the same flood no thread waited for memory, and the heap was 70% full at most. Nor did one with fetches of 15,000 partitions on 200 connections, or with floods of Metadata and ListOffsets.
With 1,000 connections whose fetches were just too small to be spaced out, two threads waited 0.2 s at most. Another tenant's appends took 0.5 s at most in all of these.
Its queries still wait for one step of a wide request on their thread, which took up to 4 s on that machine.
