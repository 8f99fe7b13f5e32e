# Another cluster at a retired node's address blocked backups and restores

Status: fixed.

**Found by** independent testing.

**How it showed.** No backup of the stopped cluster was complete, and the restore said that a node still listened.

**Cause.** Any listener at a member's peer port was taken for this cluster's process.

**Fix.** `RunningProcesses` reads the listener's greeting. One that names another cluster doesn't count, nor does one with other keys at a retired node's address.

**Test.** `BackupTest.onlyAListenerThatNamesAnotherClusterCountsAsStopped`. The case of other keys has no test.

**Cost and limits.** A listener that sends no greeting that can be read still counts, since a paused node sends none. That includes other programs, and a cluster that differs in whether security is on.
