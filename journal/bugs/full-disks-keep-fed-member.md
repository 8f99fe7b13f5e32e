# On full disks a feed's member couldn't be deleted

Status: fixed.

**Found by** independent testing.

**How it showed.** Deletions timed out, and the members' records stayed kept.

**Cause.** The feed took no offer and the member no receipt, and the deletion waited for both.

**Fix.** A feed's owner takes 2 MiB more once the disks are full, and receipts are always taken. A member whose deletion waits keeps only its unfed records.

**Test.** `FeedScenariosTest.aMemberIsFedAndDeletedOnFullDisks`.

**Cost.** That much of the reserve. A larger backlog still waits for space, or for the family's removal.
