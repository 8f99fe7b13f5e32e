# Stuck feeds could stop a healthy one

Status: fixed.

**Found by** the developers, in the simulator.

| how it showed | cause | fix |
| --- | --- | --- |
| With 63 feeds whose owner was out of reach, another feed got nothing. | Their offers took [the reserve](unreceipted-member-stops-other-feeds.md) too. | A feed may always go on while it holds under 256 KiB, at its members' owners and at its own. |
| Beside a stuck feed with 70,000 members on one node, a new feed got 470 of 500 old records. | One sweep finds all feeds' unfed members, and it paused while 65,536 were waiting. | It then passes over the members of queues that have waited for 10 s, and comes back for them once there is room. |

[Carriers](carrier-stalls-other-carriers.md) can't be assured of anything, since any tenant can create them. But only operators declare feeds, and a cluster has 64 at most.
Dropping stuck offers and building them again was rejected without being built: a wide feed has up to 1,024 that would each take their turn ahead of the healthy one.

**Cost.** Each stuck feed can hold one offer, of 2 MiB at most, beyond the node's 48 MiB. A stuck feed with very many members still delays the sweep by 10 s.

**Tests.** `WaitingFamilyTest.soDoManyFeeds…` and `aStuckFeedOfVeryManyMembers…`, which both failed before. The assurance at a feed's own owner is the same code, and has no test of its own.
