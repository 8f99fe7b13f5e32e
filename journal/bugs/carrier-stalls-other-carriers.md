# A waiting carrier held up other families' carriers

Status: fixed.

**Found by** independent testing of af9bb1b.

**How it showed.** 48 producers wrote to a carrier whose node was cut off from its members'. Another carrier on that node took 22 appends in 30 s instead of 236, with waits of up to 10 s.

**Cause.** All carriers shared 32 MiB for their parts, and one queue of batches to be divided.

**Fix.** `Divider` has a queue for each carrier, and they take turns. Once the 32 MiB are taken, a carrier goes on only while it holds less than a sixteenth of what is left of a reserve.
A fixed allowance for each carrier was rejected, since any tenant can create carriers, and the sum would have no bound.

That reserve was used up by some 25 waiting carriers with batches of 1 MB, and their requests kept the memory that other appends need. So a carrier now counts as *waiting* once a member has put it off for 4 s, or for a quarter of a second while half of the reserve is gone.
All that wait share 8 MiB, with their requests. One that finds no room there refuses its unstored batches at once, and lets go of its stored ones, which it later reads back as an heir would. `Holdup` keeps asking the member, so the wait ends as soon as that answers.

**Tests.** `WaitingFamilyTest`. Its `manyCarriersThatWaitForPromises…` failed without the second fix.

**Cost.** A node may hold 72 MiB of parts instead of 32. Where waiting carriers hold over 8 MiB, their producers are told to try again at once instead of after 5 s, so one with few retries gives up sooner.
A carrier can't be known to wait before its first message has gone unanswered, so a crowd of them that are cut off together can still delay the others for about a second for each 64 MiB of their batches, once.
