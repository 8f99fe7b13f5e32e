# While the store was away, a new owner couldn't read what earlier owners wrote

Status: fixed.

Found by an independent tester of the control plane. Partitions were moved to a new node, and the store was paused. Appends went on, but every fetch of an
older record failed until the store was back.

**The cause.** A node learns which bookies hold a log from the log's chain, and read that from the store only when a reader first needed it.

**The fix.** Each node reads every chain ahead, one at a time (`ChainFollower`). It reads again those that weren't closed at each step by which a
partition comes to it, and all of them every 15 minutes. If the store is away and no node that a remembered chain names has the entry, the reader asks
the other live nodes, since repair may have moved the ledger.

**The cost.** A thread on each node, and a read of the store for each log that isn't closed, about three times for each partition that a node takes. After a
full restart every node reads every chain. We haven't measured that in a large cluster. A store that fails within moments of a node's start or of a
hand-over can still catch the node before it has read them.

**Since then** the nodes [share the chains out](../sharing-chains.md), and lend them to each other.

**The tests.** `LogsContract.aLogThatWasNeverReadIsReadWhileTheStoreIsAway` and `AwayStoreTest`.

**What was run.** Those tests with and without the fix, and the tester's script with and without its control.
