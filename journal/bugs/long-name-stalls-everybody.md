# One request with a long name stopped a node's fetches, heartbeats and metadata for half a minute

Status: fixed.

**Who found it.** An independent tester of requests' costs. [The ordering of late requests](../../docs/internals/late-requests.md) caused it.

**How it showed.** A tenant that could only read sent one DeleteRecords or OffsetCommit for a foreign name of 32,000 bytes with half a million partitions. Another tenant's requests waited 28 to 39 s, at nodes and at a gateway.

**The cause.** `Subjects` hashed the whole name again for each partition, on a shared thread, before anything had checked names or permissions.

**The fix.** It hashes each name once. It also skips the topics and groups to be changed that are illegal or that the token may not change, so those no longer push other clients' changes out of a node's memory. It costs nothing.

**The test.** `LongNamesTest` failed without the fix, and passes with it. In the tester's script the longest wait was 1.1 s, and 1.3 s with short names.

**A lead that is left.** The tester also read that a claim walks all of its request's keys again for each 256 partitions of a DeleteRecords, and for each group of a DeleteGroups. That is quadratic for a huge request about names that the token may change.
It has been neither run nor changed.
