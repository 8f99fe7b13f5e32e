# A waiting carrier held up other families' carriers on its node

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** 48 producers wrote batches of 1 MB to a carrier whose members were cut off. Another carrier on that node then took 22 appends in 30 s instead of 236.

**Cause.** All carriers shared 32 MiB for divided batches, and one queue.

**Fix.** Each carrier has a queue, and they take turns. One may take three quarters of what the others have left, and one that holds nothing may overdraw the memory, up to twice its size.

**Test.** `DividerTest`.

**Cost.** A lone carrier has 24 MiB instead of 32. Dozens of stuck carriers, or a few with batches that inflate hugely, can take 64 MiB, and only then hold up the rest.
