# A family's settings

## The problem

Independent testing gave a carrier a retention of 90 days, and found that its members had 7. With a retention of 10 s, all 5,000 members were still there four minutes later.
A node holds about 1.9 million topics, so a million shipments a day would fill three nodes in six days.

## Where a member's retention comes from

| option | for | against |
| --- | --- | --- |
| The carrier stamps each member that it creates. | No format level, and no limit on the number of carriers. | Members that exist, that are written by name, or that are idle during a change don't follow. Each counts 344 bytes more. |
| **The table has it, by prefix.** | It is a default like the cluster's, so the gate, the poll of owners and securing work as they are. A change costs one commit. | The table notes only 256 undeclared carriers. |

The note only grows. The first draft followed the carrier down too. But the advice for saving disk is to shorten the carrier's retention, and that would then have deleted the members' history.
A note that only grows is also safe against late news. Every carrier's own retention is noted, even a short one, because the cluster's may be shortened below it in one commit.

An operator's change polls the owners, so that none trims by the old retention after the answer. A carrier's doesn't: a poll holds other requests back for up to half a second while an owner is absent,
and any tenant could cause one. So an owner that hears late can still trim a member that was kept already, by the retention that held until then. For the same reason a note suspends the release of a round
only when it makes members outlive the logs, which is once for each prefix.

A member's description shows the retention as its own. MirrorMaker and `cleave mirror copy` then give it to the copy, which would otherwise have the second site's default.

The order isn't refused for lack of memory, as `--reclaim-after` is, because the lease holder doesn't know how many topics a prefix has.

## Deleting empty members

The time is counted in the topic's `RecordAges`, which an empty topic didn't use. So it needs no format, and survives moves and restarts. Deletion needs a retention of the family's own, because only then do owners
move starts. Under the cluster's retention a topic's metadata never learns that it is empty.

The first draft simply deleted. That loses acknowledged records: a part that finds no mark is confirmed and dropped, which is right only if somebody asked for the deletion.

| option | why not |
| --- | --- |
| Begin the count again at each promise. | A carrier that stalls for longer still loses the record, so a clock would decide whether. |
| Create the member again for such a part. | A repeat after a failover brings an expired record back, and repeats it in the feed. |
| Refuse such a part, as after a loss. | Producers get errors, and a new life's mark can pass the part. Closing that needed a new stream and three further rules in the delivery. |
| **Ask the carriers first.** | Chosen. A mark names its carrier's partition, one question serves all members that are due, and the delivery doesn't change. |

Two limits remain. A member with a mark from commit 3aceeb6, whose streams were wholly random, is never deleted. And if a carrier is deleted just after it has moved, its former owner isn't asked. A batch that it still
holds after the member's whole time of emptiness then goes with the carrier.

`FamilySettingsTest.anEmptyMemberWaitsForTheRecordThatItHasPromisedToTake` fails without the question.

## On real processes

Three nodes, with `--reclaim-after 10s`, a family's retention of 80 s, deletion after 3 s, and 5 s for the carrier and the feed. librdkafka wrote 2,000 records of 213 bytes a second for 20 s to 1,000 members, through a split. It ran once.
All 39,999 records read back in order after 71 s. The disks held 24.7 bytes for each byte of payload when the writing ended, and 7.8 to 9.9 from 40 s on. All members were there at 93 s, and none at 115 s.

## What is left

Every counted topic writes its metadata once in ten minutes. By calculation, a million members then log about 250 KB a second. [Packs](packing.md) can carry the ages instead.
