# A lookup by time skipped archived records that Sarama had written under 5ad369d

Status: fixed.

**Found by** independent testing.

**How it showed.** Once the topic was rewritten, the times of its first 369 offsets were all looked up as offset 369.

**Cause.** Those batches lack the highest timestamp in their headers, and the archive believed the header.

**Fix.** It is taken from the records if the header has none, which costs inflating such a batch. An archive that 3aceeb6 has written is put right only when its segments are next copied.

**Test.** `KafkaBatchFormatTest.aBatchWhoseHeaderLacksItsHighestTimestampIsArchivedUnderItsRecords`.
