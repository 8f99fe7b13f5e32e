# After a zone's loss, heirs asked that zone first for a third of each log

Status: partly fixed.

**Found by** a search for what [a slow run of `zone-loss.yaml`](../zones.md#noticing-it-sooner) waited for. Its heirs took 1.8 s to read about a megabyte.

**Cause.** Reads of whole entries take a ledger's copies in turn, and put only the writer's own node last. With zones, another node of the writer's zone has that copy, and is as silent as the writer.
Each such read waited for 0.1 s, or twice as long as the slowest recent answer, before it asked another node. That happened again for each further node of the zone.

**Fix.** Copies in the writer's zone and on evicted nodes are asked last.

**Test.** `ZoneSimulationTest.anHeirDoesNotWait…` failed for 6 seeds of 6.

**Cost.** With zones, an heir of one failed node reads from two disks and not three.

**What is left.** The slow run's logs are gone, so nobody knows how much of its wait this was. One run since, at a load average of about 20, waited for 2,851 ms. It also lost the store's leader, the eviction came after 2,042 ms, and the slowest read of a log took 766 ms. One run doesn't show that the 3 s are always met.
In that run both other coordinators' sessions were with the lost member. The store had a new leader 1.2 s after the fault, and the first of them left that member only 0.5 s later.

**The second fix.** A session tested its store member only once a call had waited for 0.2 s, and the test takes 0.5 s. So a candidate paid 0.7 s when it went for the lease, and an heir could pay it again when it read a log's chain.
With three zones, every process now begins that test once the lease holder's machine has acknowledged nothing for 0.3 s (`SilentZoneWatch`). A wrong suspicion costs one connection to each member. `LostHolderDetectorTest` checks when it is raised.
The sign needs the kernel to have sent something again, so it comes later on a network with long or uneven round trips.

**Measured.** Only a crowded machine of 32 cores was at hand, so none of these runs shows what the fix gains, or whether an idle machine meets the 3 s. All six runs of `zone-loss.yaml` kept every promise and completed their split, and all missed the time.

| load average | the store's leader was lost too | evicted after, ms | longest wait, ms |
| ---: | --- | ---: | ---: |
| 204 | yes | 2,126 | 4,227 |
| 126 | yes | 1,714 | 4,358 |
| 88 | no | 1,533 | 21,365, and as long before the fault |
| 34 | no | 1,274 | 3,342 |
| 79 | no | 1,674 | 5,669, and 3,965 before the split |
| 197 | no | 1,340 | 12,321, before the split |

Six coordinators in these runs were on the lost member. Five left it no later than they gave the holder up, to within 10 ms, and the one in the first run 0.6 s later.
With 6 nodes and 2,000 appends a second, run in turn at load averages of 220 to 380, the wait at the eviction was 4,882, 3,588 and 2,408 ms without the fix, and 3,457, 3,375 and 1,802 ms with it. That is within the noise.

On a virtual machine with 32 cores that ran nothing else, 384cd3f8 and 34504b97 were then timed alternately. The longest waits were 2,621, 3,015 and 2,114 ms without the second fix, and 1,925, 2,753 and 2,441 ms with it. The ranges overlap.
Every run completed its split with no false eviction. Their verdicts on the promises were cut from the output that was kept, and that machine's host was busy.

Known issue: on a crowded machine, the loss of a zone makes appends wait for over the 3 s that are promised.
