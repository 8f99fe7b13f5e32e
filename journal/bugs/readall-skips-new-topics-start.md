# A read from the earliest offset skipped the first records of a topic that was made anew

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** `readAll` succeeded with the last 3 of a new topic's 8 records, because the old topic had started at offset 5.

**Cause.** The reader moved to the old topic's start without learning that topic's life, and took the next answer's life for its own.

**Fix.** A node gives the life with `OFFSET_OUT_OF_RANGE` to clients that hold the ring, and `ReadCursor` compares it first. A reader that has delivered nothing begins again at 0.

**Tests.** `ReadersTest.aReaderThatOnlyLearnedADeletedTopicsStartGetsTheNewOnesFirstRecords`.
