# A feed got every record again after another family had covered its members

Status: fixed.

**Found by** independent testing.

**How it showed.** After going back to an earlier family, its feed had all 200 records twice.

**Cause.** A member has one fed offset, which the second feed had overwritten.

**Fix.** The table notes a removed family's feed, and refuses it once an overlapping one has been declared.

**Test.** `FeedScenariosTest.aFeedIsNotTakenUpAgainAfterAnotherHasCoveredItsMembers`.

**Cost.** It needs format level 5 at the time of the removal.
