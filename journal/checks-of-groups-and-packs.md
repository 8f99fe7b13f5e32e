# Independent checks of the consumer protocol, families and packs

**The problem.** The consumer protocol, standing promises, packs and a company's logins were to be turned on, and families' settings had been released without a check by anybody but their author.
A model that had written none of them recorded what real clients sent and got, with the rig and the faults of [the earlier checks](independent-checks.md). The scripts are in [the same patch](patches/independent-checks.patch).
The machine was shared, at loads of 70 to 100, so no wait here measures speed. Each run below was made once. `consumers`, `families` and `packs` plant faults in their own record, and noticed them.

## The consumer protocol

`consumers` runs seven groups, each with two of Java's and two of librdkafka's members, direct and through a gateway: with commits of both kinds, `range`, static members, a family's pattern, topics that are made anew, and transactional copying.
Members come, go, stall and change their subscriptions while topics grow.

| commit | script | faults | result |
| --- | --- | ---: | --- |
| d50b53455 | `consumers seed=1` | 22 | **41 partitions had no reader for over 200 s.** Each move restarted the sessions, so a member that had gone was never removed. One librdkafka member could neither commit nor take a partition for 114 s. |
| d50b53455 | `ghosts` | moves only | The first of those in all 8 groups with a killed member, classic ones too. A direct librdkafka member that closed just after a move wasn't removed either. |
| d50b53455 | `consumers seed=2` | 17 | **A group skipped the first 25 records of a topic that was made anew,** since a member's commit for the old one counted for it. |
| e78bdbc26 | `ghosts` | moves only | All 24 groups were clean. |
| e78bdbc26 | `anew` | none | All 8 groups skipped 42 to 53 records. |
| e78bdbc26 | `consumers seed=1` | 17 | Members that had gone were removed within 44 s. Two records were skipped as above. One librdkafka transaction after a full restart neither ended nor failed for 86 s, [probably for want of a coordinator](bugs/rdkafka-stops-looking-for-coordinator.md). |

In no run did a partition have two holders, was a commit lost or taken from a former holder, or was a record copied twice.
A static member whose leave was lost in an outage can't be replaced for a session, and its next process fails. By Kafka's rules that is right, and the check still reports it.

The stuck member's cause was read from the code and its log. librdkafka gives a heartbeat only as long as the interval that it was told, which was under a second during a rebalance.
After a reconnection the first commit is held for a second, so the heartbeat behind it timed out, and the client reconnected again. The controls of these scripts weren't run, for lack of the machine.

## Families

`families` keeps records for 20 s, and has families that keep them for 3 s, 35 s and an hour, or by turns for ever. Members are written about as rarely as they may stay empty, by carriers and by name, and are read whole all the while.

| commit | faults | records | deletions of empty members seen | result |
| --- | ---: | ---: | ---: | --- |
| 3f0e6c561, whose servers are nearly f905b61's | 16 | 6,117 | 358 | No record went early, the feeds had each once, and members with settings of their own stayed. |
| 0d74dac39, with standing promises | 13 | 5,763 | 289 | The same. |

Five sends by name through the gateway failed with an error, four of them because librdkafka was told that their member didn't exist. Members there may stay empty for only a second, which the manual advises against.

## Moves under every stock client

On 0d74dac39 with the new hand-over, `moves every=.5` made 68 ring changes in 45 s under 18 producers and 5 groups. Nothing was lost, repeated, reordered, refused or rebalanced.

## Packs

`packs` has 72 topics that outlive logs of 5 s, and trims, deletes, compacts and changes them under faults.
On cbce9ee28, 46,698 records went through 49 orders to move, four kills, a drain and a full restart. All 7,700 reads by offset and by time and the read-back were right, and the packs went once their topics were deleted.
The script had failed to make the bucket. The status said so and the packs stayed on the disks, but so neither objects nor disk faults were tried in that run.
