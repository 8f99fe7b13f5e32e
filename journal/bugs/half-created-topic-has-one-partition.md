# A topic that is being created can be shown with one partition

Status: open.

**Found by** independent testing of 3aceeb6.

**How it shows.** The owner of partition 0 froze for over 3.5 s while a topic of 8 partitions was being created. A producer was told of one partition, and put 34 of 40 keys in the wrong one.

**Cause.** For a request that would create a missing topic, `Siblings` takes the lack of a partition 1 as proof that the topic has one partition or none.

**Why it is open.** No fix was built. Without that guess, every topic of one partition goes unanswered in such an outage, which [holds up its clients' healthy topics](../metadata-in-an-outage.md).
A fix must reserve partition 1 before partition 0 records a creation, which is a new stored step.

**Tests.** `SiblingsTest.aTopicWhoseCreationHasJustBegunIsNotShownWithOnePartition` is expected to fail.

Known issue: If a node fails for over 3.5 s while a topic of several partitions is being created, a producer that is already running can be told of one partition, and put its keys in the wrong one. Start producers only after the creation has been confirmed.
