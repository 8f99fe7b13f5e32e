# A refused `cleave family add --feed` left its topic behind

Status: fixed.

**Found by** independent testing.

**How it showed.** The feed's topic existed after the command had failed.

**Cause.** The command creates the topic before it asks the coordinator.

**Fix.** It deletes a topic that it has just created if the declaration is refused.

**Test.** `FeedIT.anUnlistedFamilysFeedIsListedAndARefusedOneLeavesNothing`.

**Cost.** The topic exists for a moment.
