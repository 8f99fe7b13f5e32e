# While the store is frozen, finding a topic's start waits for it again and again

Status: open.

Known issue: while the store doesn't answer, a consumer that starts from the beginning of its topics can wait many seconds for its first records, and longer the more
often those topics have moved. No answer is wrong. A consumer that names its offset doesn't wait.

**Found by** an independent tester of [the fix for reads without the store](reads-need-store.md). Forty topics took 8.7 s through a gateway, against 0.7 s with the store running.

**Cause,** by reading. `LogStarts` waits 500 ms for the store for each log that a search meets, and remembers the failure for only a second.

**Fix.** None has been tried. After one timeout it could answer from the remembered chains until the store answers again.

**Test.** `LogStartsTest` is expected to fail.
