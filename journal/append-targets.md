# The append path's targets, and what is in the way

**All but two of these targets were missed.** Hot-split and mixed-traffic are [three full runs of fd4319f8](runs-on-one-machine.md#the-final-append-path-beside-5ad369d-and-the-baseline). The other figures are from one or two runs
of earlier builds, most of them shortened, and weren't timed again. The bare server is a C program that only stores three synced copies.

| figure | target | measured | the roofline | what was tried | what is in the way |
| --- | ---: | --- | --- | --- | --- |
| hot-split's worst second | 6 ms | 15.4, 12.9, 9.5 | A refused append needs two log writes and two round trips, or about 5 ms at today's speed. We are at 2 to 3 times that. | [Route versions](route-versions.md); [a paced copy, a rehearsed seal, a gentler follower and short time slices](worst-second.md); [more reserved memory](cost-of-an-append.md#stalls-of-17-to-27-ms) | An ordinary second already has 5 to 6 ms. The worst is the split's own, whose slowest moments are the intent and the seal. |
| its median | 1.5 ms | 2.4, 2.4, 2.6 | The bare server has 0.8 ms, so 3 times. | [Writes clocked by completions, and zeros ahead of them](append-path.md); [a prompt client](client-to-owner.md); [a price for each write, and a deferred third copy](cost-of-an-append.md) | Nine bookies share one disk, where a sync then takes 0.5 ms instead of 0.15. An append waits for one and a half writes. |
| its server cores | 3 | 6.2, 6.0, 6.2 | The bare server has 1.4, so 4.4 times. | [One thread in each bookie, entries sent by the node's thread, a batched index](append-path.md); [followers served from memory, polling and longer gaps](cost-of-an-append.md) | Requests, syncs and entries take 4.2 cores, much of it in the kernel. Fewer of them lengthen the waits, and we chose latency. |
| mixed-traffic's worst second | 20 ms | 377, 26, 119 | The same 5 ms, so 5 to 75 times. | [Route versions](route-versions.md); [a paced copy, G1 and short time slices](worst-second.md) | A burst needs about 24 of the 32 cores, so the copy, a collection or a busy host makes a backlog. Seconds before the split reached 39 to 66 ms. |
| its server cores | 8 | 15.1, 13.0, 12.7 | The bare server wasn't run. A lone append costs the port 75 µs, or 6 times its system calls. | [Polling](lone-appends.md); [one polling thread](worst-second.md#what-lost); [a longer linger and less inlining](cost-of-an-append.md) | There are 7,200 connections that each carry a lone append, and 24 compilers. Those take 6 cores. |
| self-relief's worst second | 40 ms | 143, 171 | One core could store 400,000 appends a second without sockets or disks, and the owner is full at 70,000. | [A paced copy, a higher soft limit, less garbage, G1 and earlier compiling](worst-second.md) | The copy and the collection that it sets off share a full core with the appends. Each topic is nine objects to mark. |
| stock-clients' worst second | 15 ms | 20 | The producer lingers for up to 5 ms. With the 5 above that is 10, so twice. | [Later batches join the gateway's attempt](worst-second.md#the-gateways-one-attempt), with no gain | Ordinary seconds have 14 to 17 ms, and the split adds 2 to 5. |
| overloaded-split's worst wait | 500 ms | 1,614, 1,147 | The owner is sent about twice what it can take for 2 s before the command, which by calculation is a wait of at least 1 s. | [The copy at full speed, and a survey that catches up](worst-second.md#the-survey-before-an-overloaded-split) | That backlog, which only a faster owner would shrink, and then 0.6 to 1.1 s of copying on a full core |
| stock clients' median for an append, and until a consumer has it | 1.5 and 1.7 ms | 2.6 and 2.3 | The targets are Kafka's times without a sync, and an idle sync adds about 0.3 ms. | [Writes clocked by completions, and a probe in place of a write](append-path.md#proving-ownership-without-a-write) | Two synced copies, and the linger of a quiet log. Kafka with syncs wasn't timed for this. |
| their median commit | 2.1 ms | 2.0, **met** | | the same | |
| a small writer's median beside a flood | 40 ms | 18, **met** | | [Turns by bytes, and a smaller window](worst-second.md#a-small-writer-beside-a-flood) | |
| small appends for each core-second | 100,000 | 35,000 | 400,000 without sockets or disks, so a factor of 11 | All of the above; [longer gaps in the log and in the client](cost-of-an-append.md#the-second-series) | The port alone takes 4.2 of the 5 cores that the target allows. It was 46,000 before, in a longer run; without the ramp and the compilers it is 45,000 now. |
| kestrel's worst second, and its server cores | 100 ms and 45 | [297, 272; and 109, 120](runs-at-scale.md#on-the-rebuilt-append-path) | There is none, since the bare server couldn't keep up on such machines. | [Relays](relays.md), [route versions](route-versions.md) and [a warm destination](cold-destination.md) | The hosts withheld up to 4.5 of a machine's 8 cores. With 1,000 producers and 400 nodes, nearly every append travels alone. |

We would next try one thread for the port and the node together, one process and one log for each machine, and fewer objects for a topic.

`AppendCostIT` holds the wake-ups, system calls and allocation of an append in every build. `workloads/extra/compare OLD NEW` times two commits alternately on the lab's one-machine workloads above.
