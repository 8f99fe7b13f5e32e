# Sarama's default commits vanished in silence

Status: fixed.

**Found by** the tests of other people's clients.

**How it showed.** With its defaults, Sarama 1.22 committed no offsets and reported no error.

**Cause.** It sends OffsetCommit in version 1, which Kafka 4's classes can't read, and it hides the closed connection.

**Fix.** Nodes and gateways read that version themselves (`OldCommits`). Its timestamp is ignored.

**Cost.** None known.

**Test.** `OtherClientsRequestsTest`. It failed before the fix and passes with it. `OtherClientsIT` now runs Sarama without the setting that avoided the bug.
