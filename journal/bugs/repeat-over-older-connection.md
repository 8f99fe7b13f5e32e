# A held edit acted although its client had repeated it over an older connection to a gateway

Status: fixed.

**Found by** an independent tester of the clients, with raw requests.

**How it showed.** A client had two connections to gateways. Its short `retention.ms` was held up on the younger one. It repeated that over the older one, and then set a long one. The held edit succeeded in 9 of 9 tries.

**Cause.** A node counted an edit as a repeat only if another node told it of that. For its own connections it relied on a younger one overtaking an older one, and both gateways had chosen the same node.

**Fix.** A node takes each edit of a gateway's client as the other nodes take the news of it. For direct clients [the gap remains](late-request-without-a-trace.md). Two more were found later, and are open: [a restart forgets the repeat](older-repeat-forgotten.md), and [only edits are covered](older-repeat-of-trim-or-commit.md).

**What it costs.** [Clients that share an id](same-id-admin-refused.md) can be refused once when one sets a value back that the other had set. That already happened whenever their edits reached different nodes.

**Tests.** `PrecedenceTest.aGatewaysClientMayRepeatAnEditOverAnOlderConnection`. On real processes, all 9 held edits succeeded without the fix, and all 9 were refused with it.
