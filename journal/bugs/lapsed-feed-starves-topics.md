# A feed's leftover archive made the size limit take other topics' new records

Status: fixed.

**Found by** independent testing.

**How it showed.** A feed of 67 MiB was rewritten under a reclaim age, which was then replaced with a size limit of 64 MiB. Another topic lost its records after 4 s, a node wrote gigabytes, and the status was healthy.
Rounds didn't wait for a backup either, so restoring the newest one lost the feed's records.

**Cause.** [An earlier fix](feed-repeats-after-its-own-expiry.md) left out of the kept records every feed whose settings don't keep it, since that outlives no retention. But its archive does outlive a size limit.

**Fix.** Under a size limit such a feed counts like any kept topic.

**Test.** `RetentionChangeTest.aFeedsLeftoverArchive…`.

**Cost.** Under a size limit, a feed whose receipts stall for a minute makes expiry wait for the next backup, if the cluster has one.
