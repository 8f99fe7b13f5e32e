# A leader with a pattern assigned nobody an unlisted topic that another member named

Status: fixed.

**Found by** independent testing.

**How it showed.** Two Java consumers shared a group. The one that named a member of an unlisted family got no partition, in a group that was stable and showed no lag.

**Cause.** A consumer with a pattern knows only the topics in the list of all, and the group's leader had one.

**Fix.** At each rebalance, a member that names an unlisted topic is preferred as the leader. No pattern can have matched that name, so that member looks the group's topics up by name. Lists stay as they were.

**Cost.** While there is an unlisted family, a node reads the topics' names in each join.

**Tests.** `GroupCoordinatorTest.aMemberThatNamesAnUnlistedTopicTakesTheLead` and `UnlistedSubscriptionsTest`.
