# A family that was declared again copied deleted records

Status: fixed.

**Found by** independent testing.

**How it showed.** A record that was deleted while no feed was declared appeared in the old feed.

**Cause.** The fed offset stayed behind the trim, and the feeder reads the logs.

**Fix.** A trim of a topic without a declared feed takes the fed offset along.

**Test.** `FeedScenariosTest.aFeedThatIsDeclaredAgainGetsNothingThatWasDeletedMeanwhile`.

**Cost.** None.
