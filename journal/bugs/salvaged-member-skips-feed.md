# A salvaged member's new records missed its feed

Status: fixed.

**Found by** independent testing of a fix, before any release.

**How it showed.** After an accepted loss in the middle of a log, the feed lacked 100 of 150 later records.

**Cause.** The replay took a fed offset from after the gap, though the appends that it counted were lost. Their offsets were used again, and passed for fed.

**Fix.** After a gap the fed offset is limited to the topic's end.

**Test.** `SalvagedMemberTest`.

**Cost.** None.
