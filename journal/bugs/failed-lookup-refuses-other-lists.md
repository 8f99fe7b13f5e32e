# One failed lookup of subscriptions cost other clients their list of topics

Status: fixed.

**Found by** reading, in independent testing of [the fix for dropped members](named-unlisted-topic-is-dropped.md), which had brought it.

**Cause.** When an owner didn't say in time what one client subscribes to, a node or a gateway closed the connections of all that shared its list, although that was complete.

**Fix.** Only those that need such a lookup themselves are put off.

**Tests.** `SubscribedMembersTest` for a node and `TopicListsTest` for a gateway. Both fail without the fix.
