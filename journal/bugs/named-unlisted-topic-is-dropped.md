# librdkafka dropped an unlisted feed that it had named

Status: partly fixed.

**Found by** independent testing.

**How it showed.** A consumer that also had a pattern, or asked for all topics, never got the feed or skipped records.

**Cause.** librdkafka takes the list of all topics as the truth about named ones too.

**Fix.** Carriers and feeds are always listed. Members can't be, since a consumer with a pattern never names them to any node, so such a consumer still can't read one.

**Test.** `FeedIT.anUnlistedFamilysFeedIsListedAndARefusedOneLeavesNothing`. `FeedIT.kcatReadsAnUnlistedMemberThatItNamesBesideAPattern` is marked as expected to fail.

**Cost.** A pattern that covers the prefix now matches the carrier and the feed.
