# After a restore, a topic that was once kept couldn't be read from its start

Status: fixed.

**Found by** independent testing.

**How it showed.** Asking for its start gave `KAFKA_STORAGE_ERROR`.

**Cause.** Its tail is left to expiry, but its start still went by the restored chains, unlike [an ordinary topic's](expired-ledger-blocks-readers.md).

**Fix.** Such a tail now starts as an ordinary topic does, and its readers also pass records that were given up.

**Test.** `TopicStartTest.aTopicThatWasOnceKept…`.
