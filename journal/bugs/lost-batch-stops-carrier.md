# After an accepted loss a carrier's partition took no append again

Status: fixed.

**Found by** independent testing.

**How it showed.** An undelivered batch lay on lost disks. The heir tried to read it for ever, and the status said nothing.

**Cause.** `InheritedBatches` passed over expiry only, and swallowed every other failure.

**Fix.** A lost batch is given up as an expired one is. A read or an errand that fails for 10 s shows in the status.

**Test.** `OwedRecordsTest`, and `CarrierSimulationTest.aDeliveryThatWaitsShowsInTheStatusUntilItEnds`.

**Cost.** None.
