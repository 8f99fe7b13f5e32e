# A direct list of a few hundred thousand groups always failed

Status: fixed.

**Found by** independent testing.

**How it showed.** With 330,000 groups on three healthy nodes, every list lost its connection after 10 s.

**Cause.** For each page of 128 KiB, an owner listed, hashed and sorted all its groups again.

**Fix.** `GroupPages` keeps the sorted groups for a list's later pages. A first page always takes a new look, so no list is older than its request.

**Cost.** An owner holds that index for up to 10 s.

**Test.** `GroupSharesTest.anOwnerGoesThroughItsGroupsOnceForAllPagesOfAList…` counts the looks.
