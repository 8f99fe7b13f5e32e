# A bookie that was behind its writer fell further behind

Status: fixed.

**How it showed.** The first read after a flat-out write was half as fast as later ones. A profile showed a `bookie-sync` thread that was still busy seconds after the last append: it used 0.8 cores to store 25 MB/s.
Such a bookie could go on to miss entries, which then had only two copies until they were repaired.

**Cause.** Netty drops the decoded bytes of a connection's buffer straight after a read, and only if nobody holds a slice of it. At that moment the entries always wait for their sync.
So the buffer was emptied only when a read ended exactly at the end of a request, or when it overflowed while entries were waiting. Otherwise it grew by 4 MB at a time, into fresh memory, and all of it was copied each time.

**Fix.** `WriterConnection` drops those bytes before it adds the next read, when the sync is over. The other decoders give their frames up at once, or serve callers that wait for an answer after each batch.

**Test.** `WriterConnectionTest.aBookieThatIsBehindItsWriterKeepsNoBytesThatItHasStored` failed before the fix, with a buffer of 1 MB for entries of 10 KB. [Reading a backlog](../catch-up-reads.md#the-third-round) has the figures.
