# Batches between two lost stretches of a log are lost too, if nothing shows their topic's life

Status: partly fixed.

**Found by** reading the code, after [a lost node took whole records](lost-index-takes-whole-records.md).

**Cause.** A batch names its topic's hash but not its life. If the entries before and after it are lost, those after it may have deleted the topic and made it anew.

**Fix.** The search took only a whole copy as proof. It now also follows every pointer of such a copy, and of the nodes that it vouches for, into the runs that they lead to.

**What is left.** If the lost node was the only link to a run, the two histories leave the same bytes, and serving a deleted topic's records would be worse. That takes a run which is shorter than the time between two checkpoints.
The life in every batch would settle it for new records, as would the stamp of its creation in every topic. Either costs 8 bytes for each, and neither was built.

**Tests.** `LostRecordsTest.aSearchTakesTheBatchesThatFollow…`. `aSearchFindsBatchesToWhichOnlyALostNodeLed` is marked as expected to fail.
