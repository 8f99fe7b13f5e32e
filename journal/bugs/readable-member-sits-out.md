# A member that could be read again sat out while its feed was idle

Status: fixed.

**Found by** seed 100243 of `FamilySimulationTest`.

**How it showed.** 12 s after the faults had ended and the feed had stopped growing, it lacked two members' records. They were late, and not lost.

**Cause.** A member whose read has failed twice sits out for four times as long as that read took, so that the others have most of the time. A read of 4.7 s made that 19 s, although the others had nothing to copy.

**Fix.** The rest ends once the others have had nothing for 5 s. A read that succeeds ends it for good, and clears the status.

**Cost.** Beside a member whose reads keep failing slowly, others that are seldom written to more often wait for such a read. Their longest wait is the same.

**Tests.** `WaitingFamilyTest.aMemberWhoseReadsFailedSlowly…`, which fails without the fix, and that seed.
