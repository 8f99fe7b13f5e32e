# Strangers with wrong tokens locked tenants out of a secure gateway

Status: fixed.

**Found by** an independent tester of the bounds on requests.

**How it showed.** Strangers at one address kept 1,900 connections at a gateway, each of which showed a wrong token and came back when it was closed. Tenants at another address whose tokens the gateway wasn't using were dropped
after 10 s, in 12 of 12 logins. The gateway had up to 12,352 file descriptors.

**Cause.** A gateway checks an unknown token by logging in to the nodes with it, which takes several TLS handshakes on one thread. Nothing bounded those checks, so the thread fell behind until none finished in time.

**Fix.** `TokenChecks` has 64 under way at most, and 32 for one address. The address with the fewest goes next. Callers with the same token share a check that hasn't begun yet.

**Cost.** A node takes 750 ms to refuse a token, so a gateway refuses about 40 different ones a second for one address. A flood of different wrong tokens from a tenant's own address, as behind a proxy, can still keep that tenant's first login out.
[The security guide](../../docs/operating/security.md) names that limit.

**Tests.** `TokenChecksTest`, whose first two tests fail without the bounds. In the tester's script all three tenants now get in within 0.4 s, and within 2.2 s if every stranger's token is different, at a load of over 90 on 32 cores.
