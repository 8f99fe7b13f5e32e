# One large commit ended its node, and each repeat the next owner

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** A client that was no member sent an OffsetCommit of 6 MB, which named 430,000 partitions, most of them missing. The node exited with "a log entry is too large".

**Cause.** A record of changes in memory kept 32,768 subjects at most, but the note in the log had one for every partition that the request named, even a missing one.

**Fix.** `ChangeRecord.entryFor` takes a wider change for any change over its connection, as the record in memory did already. A note then has 256 KB at most.

**Test.** `LimitsSimulationTest`.

**Cost.** None.

**Wrong guesses.** Standing for the whole item looked like the natural summary. But two clients with one id would then refuse each other's every commit, even for different partitions.
