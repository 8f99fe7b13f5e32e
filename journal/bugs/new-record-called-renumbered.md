# Another producer's timestamp makes a new batch look like a renumbered one

Status: partly fixed.

**Found by** independent testing of [the refusal of renumbered batches](java-timeout-stores-twice.md), which had brought it.

**How it showed.** A producer sent "on", "off", a record that was too large, and "on" again. The last send failed if anybody had stamped the topic ahead.

**Cause.** An equal batch counts as new only if it is stamped later than the stored one, and the owner compared it with the topic's highest timestamp.

**Fix.** The owner also remembers by how much that exceeds the producer's own.

**Why the rest stays.** Neither the log nor a checkpoint has that difference, so a new owner lacks it, and storing it takes a new format level. It is kept in four bytes, which hold 24 days.

**Tests.** `ReusedSequenceTest.anotherProducersFastClockDoesNotMakeANewBatchLookStored` fails without the fix. `norDoesATimestampThatIsAYearAhead` is expected to fail.

Known issue: After one of its sends has failed, an idempotent producer's new batch can get `UNKNOWN_SERVER_ERROR` if it equals one of its last five, another producer has stamped the topic ahead, and the topic has moved since or that stamp is over 24 days ahead. The batch isn't stored. Send it again.
