# A failover in half a second

## The problem

In `quick-failover.yaml` the hot owner freezes in mid-copy, and later the new owner is killed together with the lease holder.
No append should wait over 600 ms. The freeze cost about 1.1 s, most of it the timeout. The double kill cost 7.4 to 8.0 s: the
lease of 5 s, and then the 2 s in which a new term waits to hear everybody.

A shorter timeout for all nodes would not do. On small virtual machines, healthy nodes pause for 100 to 400 ms.

## A silent hot node

A node is *hot* from 5,000 appends a second (`node.hot.above`). It then sends a heartbeat every 50 ms, and `HotNodeDetector`
evicts it when all of these hold:

1. **It has been silent for an adaptive timeout** (`AdaptiveTimeout`). That is 50 ms plus four times the longest recent lateness
   of any heartbeat in the cluster, at least a quarter of `node.timeout` and at most all of it. Lateness counts for half as much
   every 10 s. A new term has seen nothing, so it starts at the whole timeout, and needs about 23 s to reach the shortest.
2. **Its bookies confirm that its log has stopped** (`LogProbe`). The coordinator asks them how much is durable, from the moment
   that 40% of the timeout has passed. The heirs begin to read ahead then too. A log that still grows shows that only the
   heartbeats are held up, and a coordinator that gets no answer may itself be cut off.
3. **Nothing suggests a wider stall.** There is no grace, few other machines are quiet, and no hot node on another machine is
   suspected. The node has also been hot for 2 s, so an heir with a fresh backlog has the whole timeout.

Pauses of whole machines have a history of their own. Where single processes pause often, a machine whose nodes all fall silent
can therefore still lose its hot node after 400 ms.

If the evicted node is heard again within 2 s, the alarm was false. Its pause then lengthens every hot node's timeout, with a
half-life of 30 minutes. A new lease holder doesn't inherit that memory.

[Failure detection](failure-detection.md) turned an adaptive detector down, because it lengthens the timeout under load. This
one can only shorten it, so the earlier bounds still hold.

## A killed lease holder

Each candidate keeps a connection to the holder. If that closes and a new one is refused, the candidate takes the lease at once
(`Lease.holderHasGone`). It does so by a compare-and-set on the dead holder's fence, so a late report can't unseat a successor.
If the report was wrong, the raised fence stops the old holder as it always did.

The new term calls every node, and takes a refused connection to mean that the process has gone. Its opening grace ends as soon
as the other machines have reported. If several machines refuse, the usual grace follows. Nodes send their loads with their first
heartbeat to a new holder, so that it can choose heirs. Each coordinator plays one failover on a copy of the table when it starts
(`TermWarmup`), to load the code.

An heir also asks the dead writer's own bookie last. A read from a frozen bookie waits 100 ms before another is tried.

## Measured

`quick-failover.yaml`, timed alternately on a 32-core virtual machine that ran nothing else. "Before" is 504c91a with the newer
lab, and "after" is fe0bc3e. The machine's host was busy in some runs, which the last column shows. Every run kept every promise,
and none after the change had a false eviction.

| run | worst second's p99 in the freeze, ms | longest wait in the freeze, ms | longest wait in the double kill, ms | virtual cores' wait for the host, s |
| --- | ---: | ---: | ---: | ---: |
| before 1 | 1,106 | | 7,569 | 11 |
| after 1 | 510 | 541 | **1,212** | 375 |
| before 2 | 1,044 | | 7,963 | 501 |
| after 2 | 455 | 471 | **606** | 126 |
| before 3 | 1,065 | | 7,438 | 48 |
| after 3 | 447 | 461 | 477 | 2 |

The freeze met the limit three times, and the double kill only in the run with a quiet host. The steps of the three runs, in ms:

| | fault to eviction | eviction to heirs named (the close) | the rest: replay, rewrite and backlog |
| --- | --- | --- | --- |
| freeze | 187; 242; 246 | 132; 97; 78 | 222; 132; 137 |
| double kill | 361; 310; 266 | 151; 84; 59 | 700; 212; 152 |

The changes were timed together, so the shares of the warm-up and of the order of reads aren't known.

## A false eviction, and what it changed

The first version evicted a healthy node during the read-back of `overloaded-split.yaml`, after 318 ms of silence. The machine
was shared, with a load average of 130 on 32 cores. There were three mistakes:

- A node stayed hot for 5 s after its load had ended. Its log was idle, so the bookies' testimony meant nothing. A node now cools
  with its next load report, unless it still has a range to hand over.
- Two other hot nodes had just been suspected too. Suspects on two machines at once now get the usual timeout.
- The margin over recent lateness was 2.5, and is now 4. The table above was measured with 2.5, so on a host as busy as in its
  first run, a freeze would now cost more.

After that, one run each of `overloaded-split.yaml`, `stalled-coordinator.yaml` and `quick-failover.yaml`, at load averages of 105
to 200, had no false eviction from the cold start to the end of the read-back. All three missed their limits on waits at that
load. In `stalled-coordinator.yaml` the five worst seconds all came before the first stall.

Those runs had 11 false suspicions in 0.87 node-hours, or 13 a node-hour. Each made its heirs read between 0.5 and 26 MB in the
background, for 0.3 to 1.7 s. The rate on an idle machine wasn't counted. `cleave_false_suspicions` reports it.

## An attempt at 300 ms

Two changes left the detection of a frozen node alone. A coordinator and each node rehearsed the closing of a log when they started, on a ledger that nobody can have written. And a new term no longer gives a process that went
with the last holder the 50 ms that are meant to show whether it is the first of many.

These are three runs at 81036431 on an idle 32-core machine, not alternated with an older commit, which had taken 410 to 469 ms. The append path had changed too, so the shares aren't known. None had a false eviction.

| | fault to eviction, ms | the close, ms | longest wait, ms |
| --- | --- | --- | --- |
| freeze | 236; 209; 231 | 62; 56; 66 | 414; 389; 487 |
| double kill | 344; 175; 194 | 143; 64; 67 | **746**; 358; 365 |

In the first run the virtual cores waited 380 s for their host, and 2 s in the others. **The aim was missed.** The close is no quicker, so the rehearsal (d5352759) was taken out again. A freeze can't get to 300 ms
while its timeout is 250, and we had no evidence that a shorter one would evict no more healthy nodes.

## Options that weren't built

- **Bookies that report silence unasked.** Asking them needed no new message, and happens only during a suspicion.
- **Several heirs for one hot range.** A failure would then split a partition without an operator or a policy asking for it.

Two more were turned down here and built later: [a follower of the hot log](log-follower.md), and
[taking the lease from a holder whose machine is silent](silent-machines.md#a-silent-lease-holder). The measurements above are from before both, and
[the performance page](runs-on-one-machine.md#failovers) has the later ones.

## Known gaps

- A new term doesn't know the dead node's loads, so it may name three heirs where one would do.

## Checks

`HotNodeTest` and `MachineHealthTest` script each rule. In both simulators, half of the seeds count every node with traffic as hot.
Candidates take the lease on true and false reports of a dead holder, and new terms find crashed nodes refusing.

## Wrong guesses

- That no follower would be needed to get under 600 ms. That held only on a quiet host.
- That a log which has stopped is always evidence. It is so only while writers are sending.
