# After an accepted loss, a cluster without kept topics shortened its reclaim age

Status: fixed.

**Found by** independent testing.

**How it showed.** With a retention of 600 s and no kept topic, the reclaim age became 20 s.

**Cause.** The gate was taken as the sign of a kept topic, but a new epoch turns it on as a precaution.

**Fix.** The age is first shortened only after an owner has reported kept bytes.

**Test.** `RoundsTest.theGateAloneDoesNotAllowEarlyReclaiming`.
