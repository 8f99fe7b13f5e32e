# A feed was confirmed while an evicted owner still served without knowing of it

Status: fixed.

**Found by** independent testing of af9bb1b.

**How it showed.** During a cut, `cleave family add --feed` succeeded. Five of eight records that were acknowledged afterwards were trimmed, expired or compacted before they reached the feed, with no notice.

**Cause.** The command waited only for the live nodes. An evicted one goes on until its log is closed.

**Fix.** It also waits until every evicted node's log is closed, and otherwise fails and asks to be repeated.

**Tests.** `FailoverTest.anEvictedOwnerCountsAsAWriterUntilItsLogIsClosed`.
