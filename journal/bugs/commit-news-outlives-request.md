# The news of huge commits filled the heap, and had nodes evicted

Status: fixed.

**Found by** an independent tester of the bounds on requests.

**How it showed.** A tenant kept sending commits of 490,000 partitions, each on a new connection that greeted as a gateway does. In a minute there were 17 evictions, on an overloaded machine.

**Cause.** A node tells the others of such a commit a part at a time, and answers it meanwhile. Nothing counted the news that was waiting. The node also noted all of a request's keys under one lock, which the peers' thread needs.

**Fix.** News of over 4,096 keys counts against its token's memory for what requests name, until it has been told. Without room, the request loses its connection and changes nothing. Keys are noted 4,096 at a time,
and wide commits are [spaced out while the heap is short](wide-fetches-outrun-collector.md).

**Cost.** While its news is told, such a request takes half as much again of that memory.

**Test.** `LongNewsTest`, which fails without the count. In one run of the tester's script there was no eviction, and no append of another tenant's took 0.1 s. The three changes weren't tried apart.
