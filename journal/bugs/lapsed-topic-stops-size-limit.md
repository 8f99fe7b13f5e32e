# A topic that is no longer kept turns the size limit off

Status: open.

**Found by** independent testing.

**How it showed.** The disks grew with every append, and the status blamed long-lived topics.

**Cause.** `Topic.keptBytes` counts the tail of any topic with an archive, though a lapsed one leaves that to expiry.

**Fix.** None has been tried. It should count only the archive of such a topic.

**Test.** `KeptBytesTest.aTailThatIsLeftToExpiryDoesNotCount` is marked as expected to fail.
