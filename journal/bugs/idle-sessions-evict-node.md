# Idle fetch sessions had their node evicted

Status: fixed.

**Found by** an independent tester of the bounds on requests. Its write-up was lost, so the bug was found again from its name, and shown on real processes.

**How it showed.** A tenant opened 8,000 fetch sessions for 100 of its topics, and never polled them. One Produce with 10,000 batches for one of those topics then held the node's thread for 3.8 s, and the node was evicted. With live sessions, two batches for each topic were enough.

**Cause.** For every batch, the node's thread went through all sessions that follow its topic, even if they knew of a change already.

**Fix.** That thread now tells at most 50,000 stock readers and 50,000 live ones in 100 ms, apart from topics with up to four. Beyond that it dismisses a topic's readers in one step, and a query thread signals them. Every poll first waits for that to be done, so none can miss a confirmed change. A dismissed reader is watched again when its session next polls, and then looks at its topic.

A first attempt dismissed idle readers one by one on the node's thread. That still took 0.8 s for 800,000 of them.

**Cost.** Beyond that rate, a live reader of a shared topic needs a look before its next records, as a stock reader does. A node's fetches wait while a large crowd is being signalled.

**Tests.** `IdleReadersTest`, whose `theyCostAChangeNothing` fails without the fix. On real processes there is now no eviction with either kind of session, and another tenant's appends wait for 0.2 s at most.

**Since then** no reader is dismissed. The thread [notes a change once](../fan-out.md), and only readers that have polled since the last one are told, so a live reader needs no look.
