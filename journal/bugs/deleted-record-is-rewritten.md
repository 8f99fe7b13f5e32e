# A deleted record was never erased if a later record of its batch lived on

Status: fixed.

**Found by** independent testing.

**How it showed.** Ten reclaim ages after the deletion, the value had been written into 68 more files.

**Cause.** A rewrite copied whole batches unless it made a pass.

**Fix.** Every rewrite filters the batch that holds the start.

**Test.** `ErasureSimulationTest`.

**Cost.** That batch is compressed again once.
