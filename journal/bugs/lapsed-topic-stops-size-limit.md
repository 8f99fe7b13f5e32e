# A topic that was no longer kept turned the size limit off

Status: fixed.

**Found by** independent testing.

**How it showed.** The disks grew with every append, and the status blamed long-lived topics.

**Cause.** `Topic.keptBytes` counted the tail of any topic with an archive, though a lapsed one leaves that to expiry.

**Fix.** It counts only the archive of such a topic.

**Test.** `KeptBytesTest.aTailThatIsLeftToExpiryDoesNotCount`.

**Cost.** None.
