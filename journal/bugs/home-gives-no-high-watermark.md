# A client with a home node could get a high watermark of -1, or an old one

Status: fixed.

**Found by** two fault scripts of independent testing, once more clients were given home nodes.

**How it showed.** Their plain reader, connected to a node, got a high watermark of -1 without an error during faults. Once it got 90, with 91 confirmed.

**Cause.** A home answers fetches as [a gateway](../../docs/operating/gateway.md) does. That filled in the partitions whose owners hadn't answered yet: with the last end that it had given if the reader was behind that, and otherwise with -1.

**The first fix** took the home away from clients that ask for metadata in version 4. That mended nothing for the others, and has been undone.

**Fix.** A fetch waits for those owners, unless one has stalled. A partition that still has no word from its owner [is left out or has an error](../ends-through-a-gateway.md#when-the-owner-has-not-answered) that readers retry.
Four plain readers, at a home and at a gateway, compared each partition's answer with the confirmed appends. These are the wrong answers in one run of each build.

| | before | after |
| --- | --- | --- |
| no fault | 79 of 4,648 | 0 of 13,136 |
| six moves | 532 of 47,176 | 0 of 63,120 |
| two freezes and two kills | 1,506 of 48,344 | 0 of 44,112, of which 1,485 were errors |

**Cost.** A reader without a session that is behind now reads at the pace of its slowest owner, up to 300 ms for each fetch. Sarama leaves a refused partition alone for 2 s, so it reads that much later after a failover.

**Tests.** `UnconfirmedTest`.
