# Cleave's client held other topics' appends behind a waiting carrier

Status: fixed.

**Found by** independent testing of af9bb1b.

**How it showed.** While a carrier's node was cut off from a member's, the same client's appends to a plain topic on the first node waited up to 10 s.

**Cause.** They shared requests and a connection with the carrier's batches. A relay's message is answered only whole too, so there they would have held up other clients.

**Fix.** The client marks the requests of its shared connections, and owners and relays send carriers' batches back from those. It then uses `CarrierLanes`, as a gateway does, and no relay.

**Tests.** `WaitingCarrierTest`, and `AppenderModelTest.soItDoesWhileTopicsTurnOutToBeCarriers`.

**Cost.** Three bytes in each Produce request, up to 32 more connections to a node with carriers, and one round trip for each of their partitions. Carriers' batches no longer go through relays. A client of an earlier release behaves as before.
