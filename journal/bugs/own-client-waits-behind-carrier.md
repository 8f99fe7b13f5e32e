# Cleave's client held a plain topic's appends behind a waiting carrier

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** One client wrote to a carrier and to a plain topic on the same node. While a member's node was cut off, the plain appends waited for up to 10 s.

**Cause.** Both shared requests and a connection, and a request is answered only whole. [Gateways](carriers-share-a-connection.md) already kept carriers apart.

**Fix.** The client asks nodes to send carriers' batches back from its usual connections, and then uses the gateway's `CarrierLanes`. A node of an earlier version ignores that wish, and serves the batch as before.

**Test.** `AppenderTest.aCarrierThatWaitsHoldsUpNoOtherTopic`.

**Cost.** Three bytes in each Produce request, and one refusal for each carrier's partition. A relay doesn't know the carriers, so until a direct request has pointed one out, its batches share relayed requests.
