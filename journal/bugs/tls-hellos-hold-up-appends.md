# A stranger's TLS handshakes could hold up appends

Status: fixed.

**Found by** the developers.

**How it showed.** It was a documented limit.

**Cause.** A thread of the Kafka port handled every handshake that was ready before it looked at its other sockets again, and 2,048 could be pending.

**Fix.** The Kafka, admin and metrics ports have [the peer port's turns](tls-hellos-evict-nodes.md): with over four unfinished handshakes on a thread, they get 5 ms at a time, one address after the other. The bookie's port has the peer port's limit. A flood still costs CPU time, and one from a caller's own address can still push out that caller's handshake. No server can tell those two apart before the handshake.

**Test.** `HandshakeTurnsTest`, and `HelloCrowdTest` for the ports themselves, which fails at each if handshakes take no turns. The delay of appends under a flood was not measured.

**Cost.** A crowd of real logins takes a fifth longer.
