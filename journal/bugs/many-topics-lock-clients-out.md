# Above 250,000 listed topics, Sarama and aiokafka can't start

Status: open.

**Found by** independent testing of 5ad369d.

**How it shows.** Both ask for all topics as they start, and the node hangs up rather than give a part of the list. [Unlisted families](../stock-client-limits.md) are the remedy, but an operator must declare one.

**Why no answer would do.** Sarama 1.22 makes one request as it starts, and later serves `Client.Topics()` from its answer, with no error for a list that is partial. So any answer that lets it start is also a list of topics to the application, and must be whole.
We read its source for an error that it would survive at the start and report in a list. It survives four, such as `LEADER_NOT_AVAILABLE`, but only logs them, and `Topics()` is then short in silence.
Nor can the whole list always be given: two million topics take over 100 MB, which is the most that Sarama reads. Between the two sizes, `listing.max.topics` can be raised.

**Test.** `TooManyToListTest` is expected to fail.

Known issue: Above 250,000 listed topics, Sarama and aiokafka can't start until an operator declares an unlisted family. The status says so.
