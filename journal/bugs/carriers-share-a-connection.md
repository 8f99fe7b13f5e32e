# At a gateway, a carrier that waited delayed its token's other carriers

Status: fixed.

**Found by** the developers.

**How it showed.** It was known from the design of the carriers' connection.

**Cause.** A token had one connection to each owner for all of its carriers, and a connection is answered in order.

**Fix.** Each carrier's partition has a connection to itself while it has batches under way, up to 32 for a token and an owner (`CarrierLanes`). Beyond that they share those that are answering.

**Test.** `AppendRouterTest.norDoesItHoldUpAnotherCarrier`.

**Cost.** More connections, and the batches of different carriers' partitions no longer share a request.
