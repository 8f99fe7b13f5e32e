# One topic's backlog held up new records in a consumer's other topics

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** A librdkafka consumer worked off 240 MB. Of 300 new records in quiet topics, 88 to 204 came behind over 130 MB. Commit 5ad369d had no such delay.

**Cause.** Responses are filled in log order, where new records come last. Sessions notice a topic that is passed over, but librdkafka has none, so each of its fetches began without that knowledge.

**Fix.** The connection remembers up to 128 topics that its last fetch passed over (`PassedOver`), and they become overdue as in a session.

**Test.** `RecordReaderTest.noTopicWithABacklogIsPassedOverForLong`.

**Cost.** Up to about 10 KB for each connection that is behind.

**Wrong guesses.** Putting every small backlog first would be simpler. But a reader that catches up on thousands of thin topics would then pass over the log twice for each response.
