# Above 250,000 listed topics, Sarama and aiokafka can't start

Status: open.

**Found by** independent testing of 5ad369d.

**How it shows.** Both ask for all topics as they start, and the node hangs up rather than give a part of the list. [Unlisted families](../stock-client-limits.md) are the remedy, but an operator must declare one.

**Why no answer would do.** Sarama 1.22 makes one request as it starts, and later serves `Client.Topics()` from its answer, with no error for a list that is partial. So any answer that lets it start is also a list of topics to the application, and must be whole.
We read its source for an error that it would survive at the start and report in a list. It survives four, such as `LEADER_NOT_AVAILABLE`, but only logs them, and `Topics()` is then short in silence.

**What was tried.** Both remedies were run on three real nodes with heaps of 4 GiB.

| attempt | result |
| --- | --- |
| Give the whole list, with `listing.max.topics` at 2.5 million. | The node refused no list of 300,000, one million or two million topics, and Sarama started with none of them. Its decoder takes no array of over 131,070 entries, from any server. So it is locked out from that size on. |
| Above the limit, give a list whose only entry is an error. | Sarama started in 2 s. But `Topics()` then gave 0 of 2.6 million topics, and no error. A wrong answer is worse than a refusal, so this was undone. |

aiokafka wasn't tried with either.

**Test.** `TooManyToListTest` is expected to fail.

Known issue: Above 250,000 listed topics, Sarama and aiokafka can't start until an operator declares an unlisted family. The status says so. Sarama 1.22 can't decode a list of over 131,070 either, which the status doesn't show.
