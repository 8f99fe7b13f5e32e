# A deletion or a trim just after a feed's declaration kept records out of it

Status: fixed.

**Found by** independent testing.

**How it showed.** Of 400,000 members, those that were deleted before the sweep had come to them were missing from the feed, without a notice.

**Cause.** A member that hadn't been enrolled was taken to owe nothing.

**Fix.** Every deletion, trim, own retention and rewrite enrols its topic first.

**Test.** `FeedScenariosTest.aDeletionWaitsThoughNoSweepHasFoundItsMember`, and `FamilySimulationTest`.

**Cost.** None.
