# A deleted topic's start could be shown for its successor

Status: fixed.

**Found by** an independent tester of the clients, who read it in the code.

**How it showed.** Only in a unit test. If some of a topic's records had expired, and it was deleted, created again and filled beyond its old end within 30 s, fetches gave the old topic's start as the new one's.

**Cause.** A node remembers each topic's start for 30 s, and took the topic to be the same one as long as its end hadn't gone back.

**Fix.** It remembers the topic's life with the start.

**Cost.** None known.

**Test.** `LowWatermarksTest`. It failed before the fix and passes with it.
