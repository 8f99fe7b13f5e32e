# A carrier that moved while its heir was reading could leave a batch out of its member

Status: fixed.

**Found by** the developers, by reading, and then shown in the simulator.

**How it showed.** A carrier had 240,000 records and its member 160,000, and the carrier counted all as delivered. A producer's retry would have been acknowledged.

**Cause.** An heir reads undelivered batches back a megabyte at a time. If its partition moves meanwhile, it drops what it has yet to deliver, and leaves that to the next owner. But the read that was under way still ended, and its batch was sent.
That raised the member's mark, so the member took the dropped batch for a repeat when the next owner brought it.

**Fix.** `Deliveries` that have been stopped never send again.

**Test.** `WaitingFamilyTest.anHeirThatGivesItsCarrierAwayInMidRead…`, which failed without the fix.

**Cost.** None.
