# Zones

## The problem

Nine nodes that were set up by the guide lost one zone, and 14 of 64 partitions stayed unserved. Copies went to three machines anywhere, so some ledgers had two or three in that zone, and closing a log takes two.
Three silent machines also counted as a restart, which is waited out for 12 s.

## Where copies go

`node.zone` is kept in the table from format level 3 on. A node that joined earlier reports its zone after the raise, so that needs no further restart.

A node without a zone shares one with nobody, and only named zones are counted. Counting each such machine as a zone looked tidier. But near the end of a rolling change, the last two unnamed machines would then have been sent a copy of everything.

## With two zones left

| option | for | against |
| --- | --- | --- |
| Write two copies in one zone and one in the other | A slow disk delays nothing. | Both acknowledgements can come from one zone. If that zone fails as the first returns, records are lost, and logs can't be closed. |
| The same, but wait for both zones | Nothing is lost. | The single copy is still waited for, those logs still can't be closed, and the writer needs a rule for when to stop insisting. |
| **Give the third place to a node that is down** | Every acknowledged record is in two zones, always. It is what a cluster of three machines does already. | Each append waits for both disks, and open ledgers have two copies. |

The last was chosen by reasoning, and the others weren't built. Ended ledgers do get a third copy in the two zones. The absent zone's copy stays listed as a fourth, so its return costs one question for each ledger.
Draining a zone's nodes makes it a cluster of two zones.

## The store was the slow part

A zone that loses power closes no connection. By ZooKeeper's own timeouts, each of these could come on top of the others:

| wait | was | is |
| --- | --- | --- |
| followers miss a silent leader | 2 s | 0.25 s without a ping, then 0.5 s for a connection that another member's machine does accept |
| a client leaves a silent member | 3.3 s | 0.2 s without an answer, then the same test |
| a client sleeps before each attempt | up to 1 s | up to 60 ms and a millisecond for each node, for the first 3 s |
| a client tries the silent member | 1.7 s | It is passed over until its machine answers. |

As with [a silent lease holder](silent-machines.md), a frozen process's kernel still accepts connections, so a slow sync or a pause keeps the old patience. Shorter timeouts would have taken that away.

ZooKeeper has no setting for that sleep, and no sign of a leader's pings. `MemberRotation` interrupts the former, and `VerifyingPeer` times the calls of `isRunning`. If a later ZooKeeper changes the first, reconnecting gets slower.
A new session for each attempt would have avoided the sleep, but it would cost the holder its lease.

The candidate that replaces a silent holder asked two random nodes whether its own network works. With three zones, both are in the lost one about one time in nine. It now asks three machines of each zone, and reports a wholly silent zone to the new term.

## Measured

These had 6 nodes and 4,000 appends a second, with 1 ms between zones, on a machine with a load average of about 40. Each is one run, and both kept every promise and completed their split. The changes were not timed apart.

| the lost zone held | evicted after, ms | longest wait, ms |
| --- | ---: | ---: |
| the lease holder, and the hot owner | 1,814 | 2,359 |
| the store's leader | 1,485 | 1,597 |

`zone-loss.yaml` then ran three times at 81036431, on a 32-core machine that ran nothing else. Each run kept every promise and completed its split, and none had a false eviction. The host was busy in the first.

| run | evicted after, ms | heirs named after, ms | longest wait, ms |
| --- | ---: | ---: | ---: |
| 1 | 1,816 | 1,923 | 2,540 |
| 2 | 2,014 | 2,147 | 2,998 |
| 3 | 1,973 | 2,097 | **3,031** |

The third missed the limit. Most of the time goes to the connection's timeout and the 400 ms for a new one. So a candidate now stops waiting after 100 ms if exactly one zone is silent and all its other witnesses
have answered (`SilentParty`). That should save 300 ms, and has not been timed at this load.

## Checks

`ZoneTest` scripts the lease holder's decisions. `ZoneSimulationTest` gives zones to a cluster with records, loses one, and brings it back with its disks or without. It also runs all the log's other faults in three zones.
`ZoneWorkloadsIT` has a lease of ten minutes, so it fails if anything waits for a lease or a session to time out.

## Noticing it sooner

Later runs still missed the 3 s. One delay was that [a session could stay with a silent member](bugs/session-stays-with-silent-member.md), which is mended but hasn't been timed.
A candidate also asked around only once its connection to the holder had timed out, which in one run's logs was about 1.5 s after the fault. It now asks as soon as the kernel has had no acknowledgement for 0.9 s,
and acts on that only if exactly one whole zone is silent. `LostHolderDetectorTest` checks those decisions.

`zone-loss.yaml` then ran three times, on a 32-core machine that other jobs could use too. Each run kept every promise. The old version wasn't run in turn with them.

| load average before the run | evicted after, ms | the heirs' slowest read of a log, ms | longest wait, ms |
| ---: | ---: | ---: | ---: |
| 6 | 1,115 | about 600 | 1,769 |
| 23 | 1,106 | about 700 | 1,843 |
| 28 | 1,505 | 1,818 | **3,604** |

Evictions had taken 1,816 to 2,014 ms. The third run also lost the store's leader, and its heirs took three times as long to read a megabyte. A busy machine would explain that, but it wasn't shown.
So the 3 s still aren't always met. An earlier run, at a load average of 150 to 200, was 33 s behind before its fault, and a later one at over 200 was 36 s behind.

Reading the heirs' code then showed that [they asked the lost zone first](bugs/heirs-ask-the-lost-zone.md) for a third of each log.

## Stock clients

The manual promises those 3 s to a stock client only through a gateway, and that can't be widened. A machine without power closes no connection, and
[no other node can interrupt the client's wait for its answer](bugs/kb25-unreachable-owner.md).
