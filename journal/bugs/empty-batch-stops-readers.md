# A batch without records stopped three clients

Status: fixed.

Found by independent testing. kafkajs and Sarama never read the records after a written-off end, and kafka-python threw from its poll.

**The cause.** The batch that stands in for lost last records was the whole answer, and those clients move on only by records.

**The fix.** A fetch leaves such a batch out once anything follows it. Version 4 of the request, from a client that names no software, never gets one alone.

**The cost.** Until the next record, those clients ask again without a pause, and don't reach the end offset.

**The test.** `RecordReaderTest.aBatchWithoutRecords…`.

**What was run.** The tester's script passes.
