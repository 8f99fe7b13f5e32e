# One topic's backlog held up new records in a consumer's other topics

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** A librdkafka consumer worked off 240 MB. Of 300 new records in quiet topics, 88 to 204 came behind over 130 MB. Commit 5ad369d had no such delay.

**Cause.** Responses are filled in log order, where new records come last. Sessions notice a topic that is passed over, but librdkafka has none, so each of its fetches began without that knowledge.

**Fix.** Without a session, backlogs of under 32 KiB go first, as long as they need under half of the response together. That was done only for up to 64 topics.
The connection also remembers up to 128 topics that its last fetches passed over (`PassedOver`), and they become overdue as in a session.

**Test.** `RecordReaderTest.withoutASessionManyQuietTopicsNews…` and `noTopicWithABacklogIsPassedOverForLong`.

**Cost.** Such a response takes one more pass over the log. A connection that is behind holds up to about 10 KB more.

**Wrong guesses.** Remembering alone was built first, and 107 of the 300 records were still late. It helps only from a later fetch on, and a consumer whose queue is full seldom sends one to each node.
