# One well-compressed batch kept a deleted value, and all later tombstones

Status: fixed.

**Found by** independent testing.

**How it showed.** After 14 times the retention a consumer still read the deleted row.

**Cause.** What was left of the batch exceeded 2 MiB at the codec's default level, so the batch stayed whole and no pass counted as finished.

**Fix.** `BatchFilter` halves such a batch until its parts fit. A single record of zstd is tried again at level 19.

**Test.** `KafkaBatchFormatTest.aBatchThatGrowsTooLarge…`. The simulation's format now cuts batches too.

**Cost.** The parts can take several times the original's space, and 16 MiB at most.

A single record that exceeds 2 MiB even then would still keep its batch whole. It would have to be compressed twice as well by its producer.
