# A store with about 70,000 logs could not be checked

Status: fixed.

Found by an independent tester of the operator's tools, by reading. A test with long names showed that the list fails.

**The cause.** All logs are listed in one answer, and ZooKeeper's client refuses more than a mebibyte.

**The fix.** The client accepts 64 MiB.

**The cost.** None.

**The test.** `StoreSessionTest`.

**What was run.** Only that test.
