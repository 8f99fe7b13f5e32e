# librdkafka dropped an unlisted topic that it had named

Status: partly fixed.

**Found by** independent testing.

**How it showed.** A consumer that also had a pattern never got a feed or a member that it named. One that asked for all topics lost it for a moment, and skipped records if it had no commit.

**Cause.** librdkafka takes the list of all topics as the truth about named ones too.

**Fix.** Carriers and feeds are always listed. A list for librdkafka, or for software that may be built on it, also has the members to which that client subscribes.
It may ask any node or gateway, which may never have heard those names. So `SubscribedMembers` asks the owners of all groups for the members that have its host and its `client.id`, among the groups that its token may use.
Groups are stored, so that holds across failovers. If an owner doesn't answer, the list waits.

Remembering at each node what a client has named was rejected. That is lost in a restart, and never says when the client has gone.

**Several addresses.** On a machine with another address towards each node, a consumer still lost its member, since its group's owner knew it by another host. So if host and id find no member, the id alone is tried.
That comes second so that a fleet with one id doesn't get all its members in every list.

It isn't done for the default id, where every `kcat -L` and every pattern would get the members that unrelated consumers name. Nothing else ties such a client's connections together, so it can still lose its member.
So can one that shares both its id and one of its addresses with a consumer of other members.

**Why the rest can't be fixed.** A consumer with a pattern never names the member to any node. We recorded all that such a consumer of librdkafka 2.0.2 sent to three nodes in 20 s. Of its 92 packets, 36 named the topic that its pattern matched, and none had the member's name or its prefix.
So no server can tell it from a consumer that has only the pattern, and the only list that would serve it has every member, which is what an unlisted family is there to avoid. It is told "Subscribed topic not available", and commits nothing there.

**Test.** `FeedIT.librdkafkaKeepsAnUnlistedMemberThatItNames…`, directly and through a gateway, and `anUnlistedFamilysFeedIsListed…`. `FeedIT.kcatReadsAnUnlistedMemberThatItNamesBesideAPattern` is marked as expected to fail. `SubscribedMembersTest` has the several addresses, and marks the default id.

**Cost.** A pattern that covers the prefix now matches the carrier and the feed. librdkafka's also keeps the members that it had when the family was declared, and matches those that another consumer with its `client.id` names.
While there is an unlisted family, each such list costs one or two questions for each partition of the ring. A gateway makes one more request for it in any case.
