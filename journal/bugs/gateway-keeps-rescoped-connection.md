# A new scope left a token's connections open at a gateway

Status: fixed.

**Found by** an independent tester of security.

**How it showed.** Ten seconds after `cleave token limit`, the token's connection to a gateway was still open.

**Cause.** The nodes closed the gateway's connections, and the gateway logged in again. It ended its clients' connections only if that login was refused.

**Fix.** A node's answer to a login carries a digest of the scope. The gateway closes the token's connections when a node gives another digest than it did before.

**Cost.** The protocol has a new tag, 10040, and Cleave's client logs in with version 2 of SaslAuthenticate, which b7274e2 speaks too.

**Test.** `ScopeLeaksIT.aNewScopeClosesConnectionsAtAGatewayToo`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
