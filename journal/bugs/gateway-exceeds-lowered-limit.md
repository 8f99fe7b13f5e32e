# A gateway's response exceeded a `max_bytes` that had just been lowered

Status: fixed.

**Found by** independent testing.

**How it showed.** A reader alternated between limits of 50 MiB and 100,000 bytes, and got up to a megabyte under the lower one.

**Cause.** Records that had been read under the earlier limit were held for the next fetch, and a response's first result was always taken whole.

**Fix.** `LeadingBatches` cuts it at the end of a batch. The rest is read again, which is the cost.

**Test.** `FetchRouterTest.heldRecordsAreCutToALimitThatHasBeenLowered`.
