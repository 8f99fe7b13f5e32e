# librdkafka dropped an unlisted feed that it had named

Status: partly fixed.

**Found by** independent testing.

**How it showed.** A consumer that also had a pattern, or asked for all topics, never got the feed or skipped records.

**Cause.** librdkafka takes the list of all topics as the truth about named ones too.

**Fix.** Carriers and feeds are always listed. Members can't be, since a consumer with a pattern never names them to any node, so such a consumer still can't read one.

**Why the rest can't be fixed.** We recorded all that such a consumer of librdkafka 2.0.2 sent to three nodes in 20 s. Of its 92 packets, 36 named the topic that its pattern matched, and none had the member's name or its prefix.
So no server can tell it from a consumer that has only the pattern, and the only list that would serve it has every member, which is what an unlisted family is there to avoid.

**What wasn't built.** A consumer that names a member, and lists all topics itself, does show that name to some node. But it may ask any other for the list, so every list would have to ask every node what that client has named.

**Test.** `FeedIT.anUnlistedFamilysFeedIsListedAndARefusedOneLeavesNothing`. `FeedIT.kcatReadsAnUnlistedMemberThatItNamesBesideAPattern` is marked as expected to fail.

**Cost.** A pattern that covers the prefix now matches the carrier and the feed.
