# A commit that waited for a slow owner erased a later one

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** A commit for two topics waited for a frozen owner. Meanwhile one topic was made anew, and another client's commit for it was confirmed. The group then had no offset there.

**Cause.** The first commit carried the life that it had looked up before the deletion, and the group replaced an offset whatever its life.

**Fix.** A commit replaces an offset of another life only if that was stored before the commit arrived (`NewLives`). Otherwise it is refused as late.

**Tests.** `LateGroupChangesTest.aCommitWithAnOldLookupErasesNoOffsetOfTheTopicsNextLife`, which fails without the fix.

**Cost.** Such a commit must be repeated. Each served group takes about 50 bytes more.
