# A librdkafka transaction neither ended nor failed

Status: fixed.

**Found by** [independent testing](../checks-of-groups-and-packs.md), once, for 86 s after a full restart. No log of the client was kept.

**Wrong guesses.** That the rule for late requests kept closing its connections, or that a batch waited for metadata. But a batch fails after 60 s, and 24 producers went through ten full restarts without a stall.

**Cause,** from librdkafka's source. To send a transaction's offsets it asks any broker for the group's coordinator. It repeats that twice after `COORDINATOR_NOT_AVAILABLE`, and then waits for some connection of its own to open or close.
There is no timer. Cleave gave that answer while the group's owner was evicted and had no heir, so a third of a second was enough. Its admin client waits in the same way, until its timeout. That this was the stall that was seen can't be proved.

**The fix.** `OwnerlessGroups` holds librdkafka's newest such question on each connection until the group has an owner. It refuses an older one when a newer comes, since consumers ask every second.

| option | verdict |
| --- | --- |
| Name this node, which then says `NOT_COORDINATOR`. | A consumer asks in the same bytes, and reports a commit as failed at its second refusal. |
| Close the connection. | A consumer gives up on its metadata after three of those. |
| Hold every question. | A consumer's would fill the connection's places, and stop its fetches. |

**With the real client,** release 2.14. One of five nodes was killed while the lease holder couldn't reach any bookie, so its partitions had no heir for about 11 s. Meanwhile 40 new producers each sent a group's offsets, and 5 of them found that group without an owner.
On 3585f3f those five still hung 30 s after the cluster served again, and the last thing that the one whose log was read had received was its third refusal. With the fix all 40 had committed within 2 s of that. Each was run once.
Killing two nodes at once didn't show it, since their logs were closed before the producers began.

**Test.** `OwnerlessGroupsTest`.
