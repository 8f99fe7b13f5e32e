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

**Test.** `OwnerlessGroupsTest`.
