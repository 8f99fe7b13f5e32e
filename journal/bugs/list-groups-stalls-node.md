# One ListGroups stopped every fetch at a node for a minute

Status: fixed.

**Found by** an independent tester of the bounds on requests.

**How it showed.** A request whose filter named 131,000 states, at a node with 10,000 groups, held up another tenant's fetches for 52 to 60 s.

**Cause.** Each group was compared with every entry of the filter, on a thread that all clients share.

**Fix.** `ListFilter` looks each state up once.

**Cost.** None.

**Test.** `ListFilterTest`, which fails if the answers aren't kept.
