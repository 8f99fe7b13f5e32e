# Another producer's timestamp makes a new batch look like a renumbered one

Status: partly fixed.

**Found by** independent testing of [the refusal of renumbered batches](java-timeout-stores-twice.md), which had brought it.

**How it showed.** A producer sent "on", "off", a record that was too large, and "on" again. The last send failed if anybody had stamped the topic ahead.

**Cause.** An equal batch counts as new only if it is stamped later than the stored one, and the owner compared it with the topic's highest timestamp.

**Fix.** The owner remembers the producer's own highest timestamp instead, and checkpoints and copies carry that.

**Why the rest stays.** An append's record in the log lacks it, and adding it takes a new format level.

**Tests.** `ReusedSequenceTest.anotherProducersFastClockDoesNotMakeANewBatchLookStored` and `norDoesATimestampThatIsAYearAhead` fail without the fix. `RenumberedAfterReplayTest` is expected to fail.

Known issue: After one of its sends has failed, an idempotent producer's new batch can get `UNKNOWN_SERVER_ERROR` if it equals one of its last five, another producer has stamped the topic ahead, and a new owner has replayed its last write since. The batch isn't stored. Send it again.
