# Adding partitions to a carrier reordered its members' records

Status: fixed.

**Found by** independent testing.

**How it showed.** After four growths most of 100 members were out of order.

**Cause.** A key's later records took a new partition while earlier ones were on their way through the old one.

**Fix.** A carrier refuses to grow, as a feed does.

**Test.** `CarrierSimulationTest.aCarrierDoesNotGrow`.

**Cost.** For more partitions, stop the producers, delete the carrier and create it again.
