# After an accepted loss a carrier acknowledged records and dropped them

Status: fixed.

**Found by** independent testing.

**How it showed.** Records that were unanswered while their member was lost were acknowledged afterwards, and never arrived.

**Cause.** A missing mark was always read as a deletion.

**Fix.** Errands name their stream's loss version. For an older one a member gives no promise, and refuses a part without a mark. The carrier then gives that batch up.

**Test.** `FamilySimulationTest`.

**Cost.** Those sends fail with `INVALID_PRODUCER_EPOCH`. Both owners need this build.
