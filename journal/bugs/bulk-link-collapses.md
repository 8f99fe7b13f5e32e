# Readers behind a full link between nodes got storage errors from sound copies

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** 40 consumers read old records that had to cross 200 Mbit/s. The link carried 1,000 MB, and they got at most 19 MB and over 300 storage errors.

**Cause.** An order was given up after a second without a record, although the link was delivering earlier orders. It still crossed the link, and so did its repeats from two more copies, and then single reads.

**Fix.** An order counts as stalled only if its link is silent, or has gone on to much younger orders. Each link has a window of bytes on order (`OrderQueue`). Four more places threw away what was on its way, and no longer do:

- A fetch that had waited 2 s for the link kept only the first batch. Those 2 s now count from that batch.
- A bookie closed a link when a frame had queued for 5 s. It now does so when no byte leaves for that long.
- A bookie without memory for an answer was taken for a failed one. It is now asked again.
- Gathered reads were all repeated singly after 1.5 s. They now are only behind a single read.

**Test.** `BulkReadTest.recordsCrossAFullLinkOnlyOnce` and `OrderQueueTest`. The four further places have no test of their own.

**Cost.** A new link has only 8 MiB on order until answers have come. On slow storage a response may take 2 s longer to be cut short.
