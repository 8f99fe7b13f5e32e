# A commit that a source confirmed after the cutover was undone at the destination

Status: fixed.

**Found by** a reviewer, as a lead. We then showed it on real processes.

**How it showed.** A group's partition was moved, and its destination was paused between the cutover and the seal. A client that had a connection to the destination committed 100 at the source, which confirmed it.
Once the move was over, a commit of 20 came on that connection, and the offset went back. A stock client gets there if it times out at the destination, and a node with an older table then names the source.

**Cause.** From the cutover on, clients are sent to the destination, but the source serves until it is sealed. Nodes don't tell each other of direct clients' commits. So for that time two nodes took the group's changes, and neither could order them.
[The rule about a returning partition](late-change-meets-returning-partition.md) didn't help: it leaves out a range that the node has never had, and connections that begin after the cutover.

**Fix.** A source that has heard of the cutover refuses direct stock clients' commits, deletions and static members' first joins for that range, as it does on their connections after the seal. Their repeats then go to the destination, which orders them.
Appends and heartbeats go on until the seal. So does all that Cleave's client and gateways send, since their rings never go back.

**What it costs.** Those clients are refused from the cutover instead of the seal, which is usually milliseconds earlier. If the destination fails in between, they look for their coordinator until it has been evicted.

**Since then** the source's refusal has gone. What it confirms during a move is noted in [the record at the owner](../ordering-at-the-owner.md), which the destination inherits. That also covers a source that hasn't heard of the cutover.

**Tests.** `UnsealedSourceIT` fails without the fix, with an offset of 20. It is skipped if the coordinator notices the pause before it cuts over. `LateGroupChangesTest` checks the rule without timing.
