# A reader that was 6 MB behind waited for `fetch.min.bytes` of 100 KB

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** Its topic had 50,000 tiny records and then 300 of 20 KB. Each fetch sat out its whole wait.

**Cause.** The backlog was estimated from the topic's average record.

**Fix.** Before a poll sleeps on an estimate, it reads the backlog once to measure it. What is appended during the wait is counted exactly.

**Test.** `FetchSizeTest`.

**Cost.** A reader with a `min_bytes` above 1 has a small backlog read twice, unless its session was at the topic's end.

**Wrong guesses.** Answering at once whenever the size is uncertain would switch `min_bytes` off for librdkafka on any busy topic.
