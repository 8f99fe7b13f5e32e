# A large batch was never delivered while the reader's other partitions were busy

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** A record of 900 KB was unread after 45 s, through a gateway and with `fetch.max.bytes=500000`, while its neighbours gave over 1,100 records each.

**Cause.** Only a response's first batch may pass its limit, and the topics that the reader kept up with always came first.

**Fix.** A topic is starved once it has got nothing although it was overdue, or because its batch was larger than its turn. Each response begins with the one that has been starved longest. A topic that was current stays so until it is served.

**Test.** `RecordReaderTest.noTopicWithABacklogIsPassedOverForLong` mixes sizes and backlogs at random, with and without a session.

**Cost.** A response with a starved topic takes one more small read of the log.
