# Stock BookKeeper as a second engine

## The problem

Cleave [began on BookKeeper](engine.md), and then replaced its ledger client, recovery, repair and storage one by one, each for a measured
reason. That left 6,400 lines of young code under every acknowledged append, and it is where appends were lost in earlier builds. A team
that already runs BookKeeper should be able to take the control plane and leave that storage.

## Which to choose

**Choose BookKeeper if you already run it and your readers mostly keep up.** Writers hardly notice the difference: the hot split's worst
second was under 12 ms on both engines, and failovers took as long. You get a storage engine with many more years of use, and nodes without data.

**Keep the built-in engine if you replay history,** since reading every topic back took 3 to 15 times as long on BookKeeper. Keep it too if you
have only three machines, if disks may be restored from snapshots, if disks may fill up, or if you don't want a second system to run.

## The timings

The engines were timed alternately on an idle 32-core machine, three runs each, with `workloads/extra/time-engine`. That script
**shortens the workloads** to 16, 14 and 20 s on the clock, at their full rates and numbers of topics. Every run kept every promise.
Times are in milliseconds unless they say otherwise.

| workload | figure | built-in | BookKeeper |
| --- | --- | --- | --- |
| hot-split | worst second's p99 from the split on (goal: 25) | 11.9, 9.2, 9.7 | 11.7, 11.9, 11.5 |
| | worst second's p99 before the split | **47**, 8.7, 12 | 12, 13, **31** |
| | median wait | 4.7, 4.4, 4.3 | 5.3, 5.3, 4.9 |
| | servers' cores, with the bookies | 6.9, 6.5, 6.7 | 8.2, 8.4, 7.6 |
| | reading 1.9 million records back, s | 7.1, 5.3, 5.2 | **81, 80, 81** |
| mixed-traffic | worst second's p99 from the split on (goal: 25) | **130, 71, 52** | **125, 266, 107** |
| | median wait | 8.6, 6.5, 6.0 | 12, 20, 7.0 |
| | reading 1.8 million records back, s | 7.0, 5.4, 5.5 | 19, 21, 19 |
| quick-failover | worst wait, frozen owner | 565, 516, 541 | 582, 524, 537 |
| | worst wait, owner and lease holder killed | 397, 379, 397 | 369, 389, 379 |
| | reading 1.5 million records back, s | 4.8, 4.4, 4.6 | 23, 37, 20 |

- The host was busy with other tenants during the first pair and BookKeeper's second run, which is the one with 266 ms.
- The read-back stands in for a cold replay. It reads every topic from its start, far beyond what the nodes keep in memory, and its time includes
  stopping the cluster. The bookies' page cache was warm, which favours BookKeeper: the built-in engine bypasses that cache.
- The failovers aren't quite alike. A built-in bookie fails with its node, whereas the stock bookies stayed up.
- The bookies had the nodes' JVM options, and one disk for journal and ledgers. They flushed every 100 ms and had 8 MB journal files, which
  [earlier trials](engine.md#what-held-up-the-fsyncs) found best on this disk; no other tuning was timed. Flushes that short make
  [a race in the stock write cache](readers.md#a-bookie-that-damaged-its-own-copy) likelier, so give a real journal its own disk instead.

**On real machines** each engine ran once, the built-in one first, on three server VMs of 8 cores and one load VM. The workload was `hot-split.yaml` at half its rate,
with 12 s on the clock. Both kept every promise. The worst second's p99 was 20.1 ms for the built-in engine and 19.8 for BookKeeper, and before the split 38 and 16. The
median wait was 10.4 and 8.7 ms, and the servers used 4.1 and 5.1 cores. So one short pair shows no advantage for the built-in engine's writers.

**Why replay is slow.** A hot log's entry holds about a hundred topics' records. The built-in bookie cuts one record out of it, but a stock bookie
sends all of it. Splitting each entry into blocks of a few kilobytes would send less, at the price of ten times as many writes. We didn't build that.

**What the figures justify of our own.** We had expected the built-in storage to win clearly on writers' waits, since that is why it was written.
It wins by about half a millisecond and 1.4 cores on hot-split, which alone wouldn't be worth 6,400 lines. Replay does justify its bookie and its
files, and the two exceptions in the guarantees justify its writer and its recovery. So nothing was removed.

## The design

A log is still a chain of ledgers in Cleave's store, so closing (`LogCloser`) and expiry (`Expirer`) are shared by both engines. What
differs is everything about one ledger.

**Where one ledger ends and the next begins.** The built-in engine uses the log's entry numbers as a bookie's entry ids, and lets two
ledgers overlap. BookKeeper's client numbers each ledger from 0, so a reader needs each ledger's first entry. There were three options.

| option | verdict |
| --- | --- |
| Close the old ledger, then create and record the new one | Appends wait for three or four metadata writes at every roll, and for as long as the store is away. |
| Switch at the first entry that isn't durable, as the built-in engine does | A recovery can end the old ledger beyond the switch. A follower may have read those entries, and the new ledger may never get them. |
| **Join the new ledger first, let the old one's last entries finish, then switch** | Chosen. A planned roll costs one write's latency. A failed ledger is recovered first. So the new ledger always begins at BookKeeper's own end of the old one, and a closer can work that out. |

**Following a busy log.** A follower needs a count of entries that every close will keep. BookKeeper's last-add-confirmed looks like
that, but a recovery advances it as it writes entries again, and of two racing recoveries the one that found fewer may close the ledger.
So each entry carries its writer's own count of durable entries (`EntryFrame`). This came from reading the client's source; no run showed it.

**Replacing a bookie.** `delayEnsembleChange` would let appends go on without the metadata store, but silently on two copies, and with
[an unbounded buffer](engine.md#its-bookies-but-not-its-ledger-client). We keep BookKeeper's default. The price is a fourth bookie, and
the second exception in [the guarantees](../docs/operating/bookkeeper.md#limits).

**Deleting.** Deleting a ledger as it leaves its chain would leak it if the process died in between. One node therefore lists BookKeeper's
ledgers, and deletes those that carry this cluster's label and that the chains say have gone. Each ledger's password names the cluster, so
that a wrong URI can't fence a stranger's ledger with the same number.

## What the tests found

- The contract test for expiry failed on *both* engines. `firstKept` cached a chain for a second with Guava's `computeIfAbsent`, which renews
  the entry, so a log that was asked about more often than that was never read again. The built-in engine had shipped with that.
- The audit waited in vain for a drain, because the new engine's report left out draining nodes instead of saying that they hold nothing.
- Following the deploying page with a wrong trust store made BookKeeper's client swap bookies about 70 times a second, each time with a write to
  ZooKeeper, and say nothing of why. A ledger now ends after 16 changes, the next waits a second, and the node's log names the likely causes.
- In BookKeeper 4.18.2, `setAllocatorPoolingConcurrency` writes the key of another setting, after which the client can't start.

## Faults

All of these ran on BookKeeper on a machine that was busy with other work, so their waits say little.

- Fourteen of the small workloads in `workloads/ci`, including `bookie-loss.yaml`, kept every promise. Three of those ran over TLS.
- So did `bad-disks.yaml`, `full-restart.yaml`, `stalled-coordinator.yaml` and `slow-gossip.yaml` at full size. The last missed its limit on
  waits, with 6.8 s after a false eviction. `bad-disks.yaml` rolls a bookie back, and passes only because the rest of the exception's conditions don't arise.
- The audit passed with seeds 1, 2, 4 and 101, for 120 or 150 s each. It freezes, cuts off, kills and empties stock bookies, but doesn't roll them
  back. [A later review](audit.md#partitions-settings-tenants-and-bookkeeper) ran six more seeds, five of them with relays, groups, partitions and followers.
- **`node-loss.yaml` at full size failed.** Its read-back timed out for 21,643 topics. Cleave's client counted the time for which a topic waited
  in its own queue against the two-minute timeout, and on BookKeeper the queue took longer than that. It no longer counts that time while the node
  answers. With only that change, 3,032 topics still timed out. We suspect fetches that took over 16 s, after which the client closes its connection
  and asks again, so a node now cuts a fetch short after about two seconds.
  With both changes it kept every promise, and all 6,850,000 appends were read back. That is one run, and the machine grew quieter during it,
  so it doesn't prove the second change.
- `hot-split.yaml` at full length then ran once, kept every promise and met all its limits, with a worst second of 19.2 ms. The whole run took six minutes,
  most of them for reading back.
