# One request about many groups could hold up every commit at a node

Status: fixed.

**Who found it.** A reader of [the ordering of late requests](../../docs/internals/late-requests.md), which caused it.

**The cause.** A request's claim is checked before each of its steps, under a lock that every change needs. Each check looked all the request's subjects up, and DeleteGroups takes a step for each group.

**The fix.** A large claim is looked up again only if one of its keys has been touched since its last check (`Touches`). A refusal is remembered, and a hand-over is looked up by a binary search.

**What it costs.** A set of its keys, while a request with over 64 subjects is open.

**The test.** `WideChangesTest` checks the answers to a deletion of 100,000 groups, but [not that its work is linear](../reviews-of-changed-checks.md).
