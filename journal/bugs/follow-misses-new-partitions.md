# `cleave topic consume --follow` left out partitions that were added later

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** It printed 53 of 100 records, and said nothing.

**Cause.** The partitions were assigned once.

**Fix.** A follower refreshes its metadata every 5 s, and reads new partitions from their start.

**Tests.** `TopicCommandsIT.aFollowerReadsPartitionsThatAreAddedLater`.
