# Many idle groups stalled their node, and had it evicted

Status: fixed.

**Found by** an independent tester, with real processes and the usual heap.

**How it showed.** A tenant committed one offset for each of 120,000 groups of one node, and left. Another tenant's appends then had a p99 of 394 ms instead of 25 ms.
With 220,000 tried, the node was evicted for a second of silence while they were being made, in both runs.

**Cause.** Every 200 ms, in one step of the node's thread, `GroupRequestHandler` copied the hashes of all groups and counted all their memory anew. It then gave each a tick,
although a group without members needs one in 10 minutes.

**Fix.** Only groups that have members, or have issued ids, get a tick every 200 ms. `ItemSweep` goes over all groups and counts their memory on the way, for a hundredth of them or at least 1,024 in that time.
It goes over all at once when the node's ranges or the tokens have changed. Either way a step takes at most 256 groups of each kind. What a request or a tick changes is counted at once, which now includes a deletion.

**Cost.** On a node with over 1,024 groups, an idle group's age can be stored up to about 20 s late in each 10 minutes, so its offsets can last about 3% longer than 7 days. They never expire earlier.
An heir counts inherited groups against their tenants only once it has gone over them all. A list of groups is still made in one step.

**Test.** `IdleGroupsTest` counts work. Its cases for a round's ticks and for one step's allocations failed without the fix. The others check timeouts, expiry and the count of memory among thousands of groups.
With the fix, the tester's script made 203,071 groups before their memory was full. No node was evicted, and the other tenant's p99 was 13 ms afterwards and 20 ms before.
