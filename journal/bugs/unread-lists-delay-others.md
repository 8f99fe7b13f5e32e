# Lists of topics that their clients didn't read held up everybody's lists

Status: fixed.

**Found by** reading, in a review of the bounds on requests.

**Cause.** A node makes one list at a time, and waited without a limit for the memory of each asker's token. Pages were counted as open while they waited in the same way, and there may be only eight.

**Fix.** After half a second, a token without memory is put off to a later list if another token is waiting. A page waits for its memory before it counts as open. Askers that have hung up get no copy.

**Cost.** A token whose clients are slow may need more than one listing. Clients of [one token](clients-of-one-token-share-memory.md) still wait for each other.

**Test.** `UnreadListsTest`, whose three cases failed without the fix. It was not tried with real processes.
