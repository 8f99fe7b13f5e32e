# A stranger's TLS hellos at the peer port had a healthy node evicted

Status: fixed.

**Found by** an independent tester of the bounds on requests.

**How it showed.** A stranger without a certificate sent one hello for the curve P-521 on each of 2,000 connections to a node's peer port. The node was evicted twice for a second of silence. Nothing was lost.

**Cause.** Each hello took about 2.5 ms of the thread that also carries the heartbeats, and that thread went through all sockets that were ready before it did anything else.

**Fix.** While over 64 callers at a secure peer port have yet to prove themselves, `HandshakeTurns` handles their bytes in turns of 5 ms, one address after the other. Connections that are established never wait for it.

**Cost.** With so many callers, handshakes get about five sixths of the thread. The same burst held a client's appends for 1.7 s at a Kafka port, so [the other ports take turns too](tls-hellos-hold-up-appends.md).

**Tests.** `HandshakeTurnsTest`, whose test of a crowd fails if nobody waits. The tester's script now shows no eviction, with one burst or with 30 s of them at every node. A node that was restarted while
strangers held 200 handshakes at each peer port joined again.
