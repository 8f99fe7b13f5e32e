# A reader couldn't tell that its topic had been deleted and had grown past its offset

Status: partly fixed.

Known issue: An offset doesn't say which topic of a name it belongs to. If a topic is deleted, created again and written past a reader's offset, the reader skips the new topic's first records without an error.
This affects Kafka's consumers, including Java's, and an offset that you pass to a new `read` or `follow` of Cleave's client. A tail or `readAll` that is already running is told. Don't keep offsets across a deletion.

**Who found it.** An independent reader of the documents, which admitted it.

**The cause.** Cleave's reader learnt of a deletion only by finding its offset beyond the end, which a pause or a cut could make it miss.

**The fix.** Nodes tell a tail the topic's life, as they already told other readers that name a ring. A reader that is past offset 0 and is told another life fails.

**What it costs.** 11 bytes for each partition in an answer to a tail.

**Why the rest is open.** A name and an offset are the same request whichever topic the offset came from, so no server can tell. Kafka's Java consumer fetches by id, but an independent tester showed that it takes the new id and keeps its position.
A node could refuse that position if it had seen the same connection read the old topic. But the consumer would then start where `auto.offset.reset` says, which by default skips more, so that wasn't built.

**The tests.** `ReadersTest.aTailFailsIfItsTopicWasDeletedAndHasGrownPastItsOffset` and `GatewayPollTest.aLiveReaderIsToldTheLifeOfItsTopic` show the fix.
`ReadersTest.aReadInANewCallCannotTellThatItsOffsetIsFromADeletedTopic` is expected to fail.
