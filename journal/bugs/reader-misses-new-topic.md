# A reader couldn't tell that its topic had been deleted and had grown past its offset

Status: fixed.

**Who found it.** An independent reader of the documents, which admitted it.

**How it showed.** A topic was deleted, created again and written past a reader's offset. The reader skipped the new topic's first records without an error.

**The cause.** Cleave's reader learnt of a deletion only by finding its offset beyond the end, which a pause or a cut could make it miss. And a name and an offset are the same request
whichever topic the offset came from.

**The first fix** had nodes tell a tail the topic's life, as they already told other readers that name a ring. A reader that is past offset 0 and is told another life fails. That left every new call.

**The second fix** gives the caller the life. Each record has it, `TopicRecord.next()` and `endPosition` give a `Position`, and `read` and `follow` take one. Nodes didn't change.

| option | verdict |
| --- | --- |
| The client remembers each topic's last life, and judges bare offsets by it | It can't tell whether the caller's offset is older than its own memory, and would fail a caller who knows of the new topic. |
| Put part of the life into the offset's high bits | Offsets would no longer be Kafka's, and existing programs count with them. |
| Fetch by id | A tail's session would need a second kind of key, and a position at offset 0 could not wait for the next topic. |
| A position beside the offset | Chosen. A call with a bare offset reads whichever topic has the name, as before. |

**What it costs.** 11 bytes for each partition in an answer to a tail, 8 bytes in each record object, and a look-up in `endPosition`.

**Kafka's consumers** name no life that a server could hold them to. Java's fetches by id, but an independent tester showed that it takes the new id and keeps its position, and [against Kafka 4.4 it skips the same records](../../docs/reference/client-faults.md#a-topic-that-is-made-anew).
A node could refuse that position if it had seen the same connection read the old topic. But the consumer would then start where `auto.offset.reset` says, which by default skips more, so that wasn't built.

**The tests.** `ReadersTest.aTailFailsIfItsTopicWasDeletedAndHasGrownPastItsOffset` and `GatewayPollTest.aLiveReaderIsToldTheLifeOfItsTopic` show the first fix.
`ReadersTest.aNewTailFailsIfItsPositionIsFromADeletedTopic` and `JavaClientIT.aPositionIsGoodOnlyForTheTopicThatItCameFrom` show the second.
