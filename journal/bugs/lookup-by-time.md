# A search by time returned the first record once a later-stamped record had gone

Status: fixed.

**Found by** three independent testers, whose scripts are also called timestamp-search-after-deletion and search-by-time-after-deletion.

**How it showed.** After a record stamped an hour ahead had expired or been deleted, every search up to that time returned the first record, whatever its timestamp.

**Cause.** The index holds the highest timestamp so far, which never forgets a record, and the search trusted it.

**Fix.** `TimeSearch` checks the batch that the index gives, and reads on in order if no record in it reaches the time. The largest timestamp is found in the same way. A search, and a ListOffsets request as a whole, stops when its client has gone.

**Cost.** Such a search takes time in proportion to the partition's size, and may outlast its client's timeout. Other searches are unchanged.

**Test.** `SearchByTimeTest`. It failed before the fix and passes with it.
