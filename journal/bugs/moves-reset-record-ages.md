# Each change of owner made the records of a topic without settings young again

Status: fixed.

**Found by** independent testing.

**How it showed.** Under a reclaim age, a record outlived its retention for as long as its partition kept moving.

**Cause.** The ages were stored only under the flag for settings, which such a topic lacked.

**Fix.** The flag is also set for a topic with ages. That costs a few bytes for each in checkpoints.

**Test.** `ReplayAudit` in `FamilySimulationTest`, which failed in 8 of 8 seeds without the fix.
