# A position in a deleted topic was called expired

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** `read(position)` failed with `ExpiredException`, which sent its reader into the new topic without a word of the deletion.

**Cause.** `OFFSET_OUT_OF_RANGE` came without a life, and was handled before lives were compared.

**Fix.** The same as for [the skipped start](readall-skips-new-topics-start.md).

**Tests.** `ReadersTest.aPositionFromADeletedTopicIsStaleWhereverTheNewOneStarts`.
