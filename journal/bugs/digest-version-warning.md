# Restarted store members logged "Digest version not the same"

Status: fixed.

Found by an independent tester. It hid nothing.

**The cause.** ZooKeeper logs a failed write without a digest of its tree. Cleave pads each transaction to the end of a block, and on replay those
zeros read as a digest of version 0. ZooKeeper skipped that comparison, as it does when there is no digest, and made all the others.

**The fix.** Such a digest counts as none.

**The cost.** None.

**The test.** `StoreDisksTest.onlyFailedWritesAreLoggedWithoutADigest` shows that no other transaction is affected.

**What was run.** That test.

**A like warning.** A member that restarts during or after a restore may log `Digests are not matching` while it loads its files. By reading, that compares a snapshot with the digest of the last
whole transaction, and a snapshot that was taken in the middle of a large transaction holds part of the next. The log's replay completes it, and [each transaction's own digest](uncommitted-write-returns.md) is still checked.
Eight restores with followers that were killed again and again logged it 7 times. After each restore, and after a restart, all three members had the same nodes, contents and versions.
