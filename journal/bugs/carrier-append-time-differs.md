# A carrier's append time didn't reach its members

Status: fixed.

**Found by** independent testing.

**How it showed.** The member had the producer's timestamp, and the carrier the node's.

**Cause.** The batch was divided before it was stamped.

**Fix.** The parts are stamped with the batch's time.

**Test.** `CarrierIT.aMemberGetsTheTimeThatItsCarrierHasStamped`.

**Cost.** One more copy of each part, for such carriers only.
