# One topic's backlog held up new records in a consumer's other topics

Status: partly fixed.

Known issue: while its queue is full, librdkafka 2.0 may not ask one node for seconds, because the other nodes' answers fill the queue first. That node's new records then come behind more of the backlog. Nothing is lost or reordered.

**Found by** independent testing, on real processes.

**How it showed.** A librdkafka consumer worked off 240 MB. Of 300 new records in quiet topics, 88 to 204 came behind over 130 MB. Commit 5ad369d had no such delay.

**Cause.** Responses are filled in log order, where new records come last. Sessions notice a topic that is passed over, but librdkafka has none, so each of its fetches began without that knowledge.

**Fix.** Without a session, backlogs of under 32 KiB go first, as long as they need under half of the response together. That was done only for up to 64 topics.
The connection also remembers up to 128 topics that its last fetches passed over (`PassedOver`), and they become overdue as in a session.

**Test.** `RecordReaderTest.withoutASessionManyQuietTopicsNews…` and `noTopicWithABacklogIsPassedOverForLong`.

**Cost.** Such a response takes one more pass over the log. A connection that is behind holds up to about 10 KB more.

**Wrong guesses.** Remembering alone was built first, and 107 of the 300 records were still late. It helps only from a later fetch on, and a consumer whose queue is full seldom sends one to each node.

**What is left.** The script still showed in 1 of 4 runs on 80a350a and in 2 of 3 on dd0c27e, at loads of 100 to 156, and always for a direct consumer. About one node's share of the records, 107 to 111, came behind up to 172 MB.
One of eight more runs showed it with the client's protocol log on. For 2.7 s after the records were written the client sent that node no fetch, and then one that left out about 58 topics. The next fetch, a second later, named them.
Its answer took 11 ms, and by its size it held the 58 late records. So the delay arose in the client, and no test of a node is expected to fail for it. Whether smaller responses would help wasn't tried, and neither was Kafka.
