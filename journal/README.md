# The journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses. Figures are as
they were measured at the time. [The architecture](../docs/architecture.md) says how things stand now.

| about | files |
| --- | --- |
| the split | [the hand-over](hand-over.md), [choosing the cut](choosing-the-cut.md), [fencing and intent records](fencing-and-intent-records.md), [spreading the table](gossip.md), [splitting unasked](automatic-splits.md) |
| the log | [its engine](engine.md), [a bookie's files](bookie-files.md), [the page cache](page-cache.md), [one log a node](one-log-a-node.md), [its layout](log-layout.md), [batching](batching.md) |
| failures | [noticing them](failure-detection.md), [shortening a failover](failover.md), [stopping without one](rolling-restarts.md) |
| bad disks | [bookies](distrusting-bookies.md), [store members](store-disks.md), [repair](repair.md) |
| forgetting | [retention](retention.md), [deleting topics](deleting-topics.md), [producers](producers.md) |
| clients | [the protocol](client-protocol.md), [the Java client](client.md), [readers](readers.md), [access control](access-control.md) |
| speed | [the baseline](baseline.md), [what made writers wait](tail-latency.md), [higher rates](higher-rates.md), [400 nodes on many machines](scale.md) and [on one](crowded-machine.md), [a cutover among them](cutover-at-scale.md) |
| checking | [the simulator](simulator.md), [the checker](checker.md), [the lab's faults](lab-faults.md), [whether the checks can fail](safeguards.md), [the audit](audit.md), [hostile input](fuzzing.md), [steady tests](steady-tests.md) |
