# A paused gateway took a connection from its backlog for a new one, and an offset went back

Status: fixed.

**Found by** a reviewer, as a lead. We then showed it on real processes.

**How it showed.** A gateway was paused. A client connected to it, sent a commit of 20 without waiting for any answer, and then committed 100 through another gateway. Its hang-up didn't arrive.
When the first gateway woke, the offset went back to 20.

**Cause.** The kernel takes a connection and its first bytes for a stopped process. The gateway dated the connection from when it accepted it, so the owner took it for the younger of the two.
[The guard against pauses](../requests-after-a-pause.md) covers only changes to topics.

**Fix.** If a connection is accepted just after a pause, and its client didn't wait for a greeting, the gateway dates it back by the length of the pause. That date also decides whether it may delete a topic.
It [mustn't decide what the connection overtakes](paused-gateway-backdates-repeat.md).

**What it costs.** For 2 s after a gateway's pause, such a client's new connection can look older than its last one, and have a commit refused. Clients that wait for ApiVersions or log in aren't affected.

**What is left.** A pause is noticed by the clock, and only from 1 s on. If it is the network that holds up a connection's opening together with its first request, no server can tell that from a new client.
This is listed with [the other changes that leave no trace](late-request-without-a-trace.md).

**Test.** `MovedGroupIT.aCommitThatLayInAPausedGatewaysBacklogUndoesNoneThatWentThroughAnother` fails without the fix, with an offset of 20.
