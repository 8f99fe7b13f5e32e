# A slow name server held up heartbeats

Status: fixed.

It was known by reasoning. A test whose name server doesn't answer shows it: a message to a peer that is known by its number waits behind one to a peer that is known by name.

**The cause.** Names were looked up on the one thread of the links between processes. By reading, the connections to bookies did the same on the thread that writes the log.

**The fix.** Names are looked up on threads of their own (`HostNames`), and only a new link to that name waits. BookKeeper's client needs an address at once, so a new
connection to a bookie uses the name's last address while it is looked up again. It still waits if the process has never had an answer about that name.

**The cost.** After a name has moved, the first connection to that bookie may go to the old address. It fails there, at the handshake if not before, and the next goes to the new one.

**The tests.** `PeersTest.aSlowNameServerHoldsUpOnlyTheMessagesThatNeedIt` and `HostNamesTest`. The store's clients, the gateway and the Java client [were changed later](../real-networks.md). The client of a stock BookKeeper cluster looks names up as before.

**What was run.** Both tests, and the first also with the lookups on the links' thread, where it fails. No real name server was slowed.
