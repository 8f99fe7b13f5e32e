# One tenant could take all of a gateway's connections

Status: fixed.

**Found by** the developers.

**How it showed.** It was a documented limit.

**Cause.** A node lets a token with a scope have only as many connections as are still free. A gateway leaves names to the nodes, so it took every token for an unlimited one.

**Fix.** The gateway tells from the nodes' digest of the scope that a token has one, and then applies the nodes' rule.

**Test.** `IdleConnectionsTest.aGatewayLimitsATokenThatHasAScopeAtTheNodes`.

**Cost.** A tenant that has a gateway to itself can keep only 4,096 connections busy there, instead of 8,192.
