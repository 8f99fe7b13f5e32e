# A store with a full history got no quorum on slow links

Status: fixed.

Found by an independent tester of the operator's tools. The store had 66 MiB, and each member could send 100 Mbit/s. After a full restart the members held election after election,
and no topic took an append in 100 s.

**The cause.** Since [an earlier fix](uncommitted-write-returns.md), an election's winner sends its whole tree to each follower. It had 10 s for that, and each attempt started from nothing.

**The fix.** Each attempt that fails doubles the winner's time for sending, up to 160 s (`CatchUpLimit`). It is 10 s again once the member serves. The other steps of an election
keep their 10 s, and so does a connection that is silent.

**The cost.** Such a store spends 10 s or more on failed attempts in every election. A winner that is cut off in several attempts in a row waits longer before it gives up.
Links that can't carry the copies in 160 s, which is about 7 Mbit/s for this store, still get no leader.

**The test.** `CatchUpLimitTest` takes a real member through the states of failed attempts, and fails without the fix. It sends no tree.

**What was run.** The tester's script, once, with this fix. One attempt timed out, and all 48 topics took appends within 30 s of the restart.

Five members on uneven links needed [a further fix](early-follower-leaves.md).
