# A secure server that can't check a token yet ends a kafkajs consumer for good

Status: partly fixed.

**Found by** independent testing, after a full restart of a secure cluster.

**How it showed.** A default consumer crashed with `SASL PLAIN authentication failed: Closed connection`, and didn't restart. No record was lost.

**Cause.** A node that listened but had no table took the token, and closed the connection 750 ms later. kafkajs takes any failure after it has sent its token for a wrong password.

**Fix.** Such a node closes the connection at SaslHandshake, which kafkajs tries again. ApiVersions would be no place for it, since kafkajs doesn't repeat that when it reconnects.

**Cost.** A login that comes up to 750 ms before the table is no longer held until then.

**At a gateway.** One that restarted while all nodes were down ended its consumer in the same way, after 10 s without a node's verdict. A gateway now hangs up at SaslHandshake too, if it is using no token and every node that it knows
has failed to accept a connection since one last did. A real kafkajs consumer stopped for good before, and afterwards read on through an outage of 35 s. Logins are closed for up to a second longer than the nodes are away, or for up to ten if few of many return.

Known issue: a gateway still takes the token and hangs up if it is using other tokens, or if its nodes accept connections but give no verdict for 10 s.
Before it has seen the token it doesn't know whether it needs a node, and hanging up on all would turn away clients that it can let in. Asking the nodes whether they can judge wasn't tried.

**Tests.** `EarlyLoginTest`, which failed before. The tester's script passes. `LoginWithoutNodesTest` has the gateway's fix, and marks the case of nodes that only accept connections as expected to fail.
