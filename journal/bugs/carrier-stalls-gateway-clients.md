# A carrier that waited held up a gateway's other clients

Status: fixed.

**Found by** independent testing.

**How it showed.** Plain appends to the same node waited 5 s, and some failed or were stored twice.

**Cause.** They shared requests and a connection with the carrier's batches.

**Fix.** An owner sends a carrier's batch back from the shared connection, and the gateway uses another for that partition from then on.

**Test.** `AppendRouterTest.aCarrierThatWaitsHoldsUpNobodyElse`.

**Cost.** A further connection to each node with a carrier, and one round trip for each of its partitions.
