# Full disks never expired anything if the kept records were spread over many small topics

Status: fixed.

**Found by** independent testing.

**How it showed.** 60 long-lived topics of 1 MB kept three full disks full, long after all other records had expired.

**Cause.** A rewrite took in the rest of a small topic. So any cut, however short, cost all of those topics' bytes, which used up the rounds' share of the reserve.

**Fix.** On full disks a rewrite copies only what lies in the cut. A pass of compaction would have done the same harm, so there it only thins out what moves.

**Test.** `RewriteScopeTest.onFullDisksOnlyWhatLiesInTheCutIsCopied`.

**Cost.** Archives get small segments, which later rewrites gather. No tombstone is removed while the disks are full.
