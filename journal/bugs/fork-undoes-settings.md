# A fork brought back a shorter retention and revoked tokens

Status: fixed.

An independent tester gave the lead, and it was then shown on separate processes. The store's snapshot was taken first, as the documents say. Before the nodes'
snapshots, the retention was lengthened from a minute to a day, and a token was revoked. The fork had the minute and the token, and deleted all 144 of its records.

**The cause.** [A restore takes these settings from what the processes remember](restore-undoes-settings.md), and a fork didn't. What they remembered also named the original's cluster, so it didn't count.

**The fix.** A fork begins as a restore does, with a retention that expires nothing, and its first commit applies the longest retention and the newest tokens. `cleave fork`
gives the file `last-settings` the new cluster's id, so a process that starts later also has its revocations made again.

**The cost.** A retention that was shortened between the snapshots has to be shortened again.

**The test.** `NewEpochTest.aForkGets…` and `InterruptedForkTest.theRememberedSettings…` fail without the fix.

**What was run.** The same case on separate processes with TLS. The fork now has the original's retention and tokens, and all the records.
