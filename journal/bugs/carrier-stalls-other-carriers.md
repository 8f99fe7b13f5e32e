# A waiting carrier held up other families' carriers

Status: fixed.

**Found by** independent testing of af9bb1b.

**How it showed.** 48 producers wrote to a carrier whose node was cut off from its members'. Another carrier on that node took 22 appends in 30 s instead of 236, with waits of up to 10 s.

**Cause.** All carriers shared 32 MiB for their parts, and one queue of batches to be divided.

**Fix.** `Divider` has a queue for each carrier, and they take turns. Once the 32 MiB are taken, a carrier goes on only while it holds less than a sixteenth of what is left of a reserve.
A fixed allowance for each carrier was rejected, since any tenant can create carriers, and the sum would have no bound.

**Tests.** `WaitingFamilyTest.aCarrierWhoseMemberIsOutOfReachLeavesRoomForAnother`.

**Cost.** A node may hold 64 MiB of parts instead of 32. The reserve is finite: by its rule, some 25 waiting carriers with batches of 1 MB use it up, or two or three with batches that inflate to 16 MiB.
