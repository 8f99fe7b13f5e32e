# A feed waited for ever for a member's lost archive

Status: fixed.

**Found by** independent testing.

**How it showed.** The member's deletion never ended.

**Cause.** A lost block of an archive counted as a passing failure.

**Fix.** `OwedRecords` finds where the loss ends, and the feed gets a notice.

**Test.** `OwedRecordsTest`.

**Cost.** None.
