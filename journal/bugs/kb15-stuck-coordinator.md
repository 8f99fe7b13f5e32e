# A coordinator whose thread was stuck kept the lease

Status: fixed.

It was known by reasoning, and had once been [inferred from a log](../silent-machines.md). A test that blocks the thread shows it: the store's client keeps the
session alive, so no other candidate takes over, nothing fails over and no split ends. We know of no way to bring it about in an unchanged process.

**Cause.** The watchdog looked only at the node's thread.

**Fix.** It also counts its checks since the lease holder's thread last finished a turn, up to the end of the term's closing. After 5 another thread releases the
lease and logs where the first is stuck. After 10 `/livez` fails, and after 60 the process exits, as for a node. The short stretch between taking the
lease and the start of the term isn't watched.

**Cost.** A holder whose thread gets no turn for 5 s, while the rest of its process runs, loses the lease.

**Tests.** `CoordinatorRoleTest.aHolderWhoseThreadIsStuckGivesUpTheLease` and `WatchdogTest.aStuckCoordinatorIsFirstNotLiveAndThenEnded`.
