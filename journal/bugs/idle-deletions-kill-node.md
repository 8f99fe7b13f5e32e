# Small deletions of records that deleted nothing ended a node

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** A tenant with a write rate of 1 MB sent 100 KB of DeleteRecords about a topic with 9,000 producers. The node ran out of direct memory.

**Cause.** To note who had asked, each item of a request wrote the topic's whole metadata, which was 240 KB. Only appends waited for a log that was behind, and nobody was charged.

**Fix.** Every request now waits, item by item, while 16 MiB queue for the disks. A token is charged for what its changes to topics have logged, and a wide deletion waits between its steps until that is paid for.
From format level 5 on, a note is a record of about 60 bytes, and a real change leaves the producers out. [The design](../bounding-what-is-logged.md) has the options.

**Test.** `LogPressureTest` and `TopicWritesTest`. The simulated log also fails any run in which a writer piles up 64 MiB.

**Cost.** Below level 5 such requests still write as much, and other requests to that node wait behind them. At level 4 the same 32 requests were all answered and no node exited, but each disk grew by up to 1.9 GB, since all began before any was charged. At level 5 it grew by 2 MB.
A token with a write rate can now be slowed in changing topics.

**Wrong guesses.** Serving a repeated partition once, or making only notes small, would have passed the script. But deleting one record at a time writes as much.
The first version charged these bytes to the groups' rate, where they would have held up the tenant's commits and the heartbeats behind those.
