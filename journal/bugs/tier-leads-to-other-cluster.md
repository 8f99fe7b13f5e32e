# A gateway led kafka-python to another cluster

Status: fixed.

**Found by** independent testing of [the fix for stranded clients](gateway-tier-strands-clients.md), which had brought it.

**How it showed.** Another application's gateway was pointed at another cluster. When the producers' own gateway then restarted, all eight moved there and stayed, and 9,078 acknowledged records went to the wrong cluster.

**Cause.** A gateway told kafka-python of the other gateways, whose addresses its user had never given it. Without security, nothing in that client's requests names a cluster.

**Fix.** That part of the earlier fix is undone, unless security is on. Checking an address before listing it was rejected, since the client keeps a list for five minutes.

**Cost.** Without security, kafka-python again waits for its own gateway to return.

**Test.** `TierTest.withoutSecurityNoClientIsLedToAnAddressThatItWasNotGiven`.
