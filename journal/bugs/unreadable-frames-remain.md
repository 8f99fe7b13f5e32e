# Three more kinds of compressed batch were stored although librdkafka can't read them

Status: fixed.

**Found by** an independent tester of [the first fix](unreadable-batches.md).

**How it showed.** An LZ4 frame with a wrong content size or checksum, and a gzip member with a reserved flag, were acknowledged. librdkafka then read nothing from that offset on.

**Cause.** Java's decompressors ignore those fields, and liblz4 and zlib don't.

**Fix.** `CompressedFrames` checks them.

**Cost.** An LZ4 frame that has a content checksum is hashed once.

**Test.** `BatchCheckerTest.refusesAGzipMemberWithAReservedFlag` and `refusesAnLz4FrameThatMisstatesItsContents`, which failed before the fix.
