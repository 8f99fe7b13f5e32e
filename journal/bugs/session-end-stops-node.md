# A healthy node exited when its session with the store ended

Status: fixed.

**Found by** independent testing, in which nodes were paused while clients read old records.

**How it showed.** A node exited just after a pause of 6 s, with `thread kafka-query-14-1-SendThread(...) failed`. Nothing was lost. An earlier run had also had an exit after such a pause, but its logs weren't kept.

**Cause.** Whichever thread first finds a session dead opens the next, and ZooKeeper's client names its own threads after that one. If it was a thread that serves fetches, the watchdog took the client's threads
for essential ones, and stopped the process when that session ended. By the code, an outage of the store could do the same, since it has sessions replaced every 10 s.

**Fix.** The watchdog leaves a session's threads out, whatever their names begin with.

**Test.** `WatchdogTest.aStoreSessionThatAnEssentialThreadOpenedMayEnd` failed before.
