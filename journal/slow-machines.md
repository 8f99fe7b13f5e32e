# Naming slow machines, and going round them

## The problem

At full size, independent testing found that 24 to 41% of appends on slow machines waited over 100 ms, against 1 to 4% elsewhere. Half of the slow spells lasted 5 s or less. Cleave chose those machines as relays and copies like any other.
Its only rule needed 30 s of late heartbeats. Nothing it showed could say where an append had waited, and when one node of three was paused, `cleave top` showed the two others as slow.

## What a node measures

Each heartbeat carries the mean time of each stage, and of the round trips to the node's copies and relays (`Timings`). A mean covers the last eight spells of 100 ms, without the worst (`RecentWaits`).
So one hiccup counts for nothing, and lasting trouble shows after two spells. The nodes do the smoothing, so a new lease holder knows everything after one heartbeat.

A starved owner can't see its clients' waits, since it reads its clock only once it runs again. So it also measures how late its thread is run. The options that lost were argued, and not built.

| option | verdict |
| --- | --- |
| `/proc/stat`, or the cgroup's throttling | The first describes the host in a container, and neither shows a stopped process or a pausing collector. |
| the lateness of every timer | The thread sets most timers a millisecond ahead, while it is running. They are mostly on time, even if it is stopped half of the time. |
| a thread that wakes every 10 ms | It is exact, but would be most of an idle node's wake-ups. |
| **the heartbeat's timer, and a look every 20 ms for a second after any that was 3 ms late** | Chosen (`StallMeter`). A healthy node wakes no more often. With stops of 5 to 50 ms for half of the time, a request waits 8.5 ms on average, and the meter's test finds 6 to 11. |

The owner's queue counts a relayed append from when the node's thread takes it. Its wait for that thread shows in the relays' round trips instead.

A relay's round trip is timed without a further message. The owner's answers carry its clock, and the relay's next message gives that back, plus the time for which it held it.
Each round trip is weighted by the time since the last. Unweighted, a stop of 27 ms would be one sample among fourteen quick ones, although half of the appends waited for it.

## Who is to blame

A round trip is slow if either end is, so `Blame` takes each node's round trips apart:

- What exceeds the same node's quickest round trip counts against the far end, if most who use that end agree. That cancels a slow observer.
- What all of a node's round trips have in common counts against itself, less the stalls and syncs that the far ends admit to. That clears an owner whose three copies all have slow disks.
- Log writes and append latency count against nobody. They were what named the victims.

A node is slow at twice the median node's time plus 3 ms. Round trips are compared within a zone, since a far zone would otherwise be slow for good. The status doesn't call a slow machine a problem,
because on shared hosts it would never be healthy. It names the culprits only when some node's writes are slow too.

## Leaving copies

One slow copy of three delays nothing. If a fifth of the machines are slow, though, a tenth of the logs have two, and a log with one is exposed for as long as it takes to notice the second.

| option | verdict |
| --- | --- |
| leave a copy that is slower than the ledger's quickest | A log in three zones would roll for ever. |
| leave what the lease holder lists | It takes two heartbeats more, and a hot log would flee from the disks that it makes slow itself. |
| **two of three signs: slower than the quickest, slower than it was, and listed** | Chosen (`SlowCopies`). |
| make slowness a cost in `Placement` | Among four machines it would move a copy to the writer's own, which trades safety for speed. It is only a preference among equally safe ensembles. |

In a first run with a full link, the log left two healthy copies because the third's connection had got twice their share. So only a copy that has kept its own pace now serves as the yardstick.

A chain holds 2,048 ledgers, and its limits double with every 256. So slowness may end eight ledgers in a row, and then one in 30 s times the square of that factor. By arithmetic, machines that are always noisy
then add 256 ledgers in two hours, and 1,024 in a week. Precautions use only the upper half of that budget.

## Leaving relays

The owner replaces a relay whose round trip is slow against the median relay's, and shuns its machine for 5 s. Clients go on using the old one until the new one's connection is open. They all choose again when the list changes,
or the relays that were never replaced would collect everybody.

A frozen relay can't pass that advice on. [Shorter timeouts were once tried](relays.md#what-we-had-wrong), and sent a thousand clients to the owner whenever all relays were slow together. So the client now compares too:
it asks the silent relay for a sign of life, then the next one, and leaves only if the next has answered. In `SlowOwnerTest`'s model the worst wait fell from 600 ms to 107, and relays that all stall for 500 ms are kept.

## Heirs and followers

A slow machine's nodes are soon the emptiest, by eviction or by relief, and emptiness was all that an heir needed. At full size a frozen machine's partitions went to a machine that had lost 62% of its CPU.
So slowness now counts in proportion to the load that is to be taken, since all of that would wait. A machine that stops for over half a timeout reports no waits meanwhile, so each such lapse counts too, and is halved in 40 s.
A follower is replaced once it has been slow for about 6 s, if a steady node is free. `SlowHeirsTest` has the cases. What this gains by itself wasn't timed.

## On real processes

`workloads/extra/slow-helpers.yaml` ran with `--setting relay.above=10000` on one machine of 32 cores, alternately on dd0c27e with only the lab's new faults and on `7d13216a7`. `WhoWaits.java` gave the figures. Every run kept every promise.
Each row has one kind of fault, so it shows one mechanism, but the newer commit also has other changes. **The host withheld much of the CPU in the first pair and some in the second old run,** so go by the later runs.

| hot partition's p50, p99 and worst wait, ms | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| seconds that the cores waited for the host | 1,460 | 629 | 256 | 8 | 5 | 5 |
| no fault | 186, 409, 629 | 7, 29, 46 | 5, 13, 21 | 5, 11, 22 | 4, 9, 16 | 5, 10, 19 |
| a relay runs half of the time | 266, 664, 1,042 | 34, 91, 147 | 11, 51, 90 | 5, 11, 53 | 4, 40, 59 | 4, 10, 53 |
| two copies' syncs take 100 ms more, both at once | 613, 1,513, 2,259 | 11, 342, 515 | 350, 591, 787 | 5, 327, 453 | 279, 494, 761 | 5, 264, 366 |
| the same, 2 s apart | 740, 2,048, 2,887 | 37, 107, 166 | 255, 586, 794 | 5, 10, 15 | 241, 544, 801 | 4, 10, 20 |
| a relay is paused for 700 ms | 198, 811, 1,019 | 17, 42, 138 | 5, 448, 625 | 5, 17, 139 | 5, 175, 612 | 5, 11, 129 |
| the servers' cores | 6.3 | 7.0 | 5.5 | 6.1 | 4.8 | 6.0 |

Two slow copies at once still cost up to half a second, because leaving them takes two spells and three writes to the store. That is not the few round trips that we aimed for.

**The servers used 10 to 25% more CPU, and these runs don't say why.** The old log wrote far fewer and larger entries for a third of the time, while it waited for its slow copies, which may be all of it.
So they don't show that measuring costs under 2%. That needs runs without faults. `AppendCostIT`'s limits on wake-ups, system calls and allocation still hold.

## Questions about the ring

Each question had a connection of its own, and a late append raises one every few hundred milliseconds. The connections are now kept for 10 s, so 20 doubts in 8 s take one connection instead of 20 (`RingFinderTest`).
In a long doubt, further nodes are asked after 0.5, 1, 2 and then every 4 s, instead of twice a second.
