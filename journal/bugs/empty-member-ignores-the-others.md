# A store member with an empty disk waited for ever

Status: fixed.

**Found by** `StoreIdentityTest.oneAddressAfterAnotherCanChange`, which failed once in a full build.

**How it showed.** All three members were started, one of them with an empty disk. The other two served, and the third said for a minute that they hadn't answered. Restarting it would have ended that. Nothing was lost.

**Cause,** found by reading. A member doesn't count an answer from a process that has been replaced. One without a record learns who holds each id only from answers that count.
If it heard the others before they had claimed their ids, and next when they had caught up, it knew only their earlier processes. It then took both for replaced ones, and so never learned better.

**Fix.** An answer is judged with its own claim to its id taken into account. A process that really was replaced has the older claim, and still doesn't count.

**Tests.** `MemberStatusTest` has both cases. The race itself wasn't played again.
