# A list of groups that is asked of the nodes directly can be short

Status: partly fixed.

**Found by** reading the code, and then shown by an independent tester of clients' histories.

**How it showed.** Around a kill or a pause, Kafka's admin client got a list without an error that lacked one node's groups. So did a gateway's clients.

**Cause.** A stock client asks each node once and joins the answers, and repeats the question only to a node that didn't answer. If a group moves in between, from a node that answers late to one that has answered already, nobody lists it.
Nobody was asked about an evicted node's groups either.

**Fix.** [A gateway's list is whole](gateway-list-misses-groups.md). A node says "ask again" while its table has a partition without a live owner.
It also remembers for 5 minutes which hashes have left it or an evicted node, and after a start it counts all hashes (`RecentMoves`).
Kafka's Java admin client, which `cleave group list` uses, drops repeated groups. So a node gives it those hashes' groups too, fresh from their present owners, or says "ask again" (`GroupShares`).
Other clients may not: kafkajs and librdkafka string the answers together. They get only the node's own groups, and "ask again" for 5 s after such a move.

What is left can't be closed without showing groups twice or refusing lists for minutes, because Kafka's request doesn't say when the other nodes were asked.
Take a group that has moved from node A to node B, and a request that then reaches A on a new connection. In one run its client asked B before the move, and in the other after it. A can't tell which of B's callers it was, since they
name nothing but a host and an id that others may share. Leaving the group out is wrong in the first run, and listing it is wrong in the second for a client that drops no repeats. Only an error is right in both,
and kafkajs and librdkafka may take any time between two nodes, so no length of that error is enough. The attempts that we made are the 5 s of errors, and the overlap for Java.

**Cost.** While any partition waits for an heir, direct lists wait too. At rest a list costs what it did. For 5 minutes after an eviction every node sends the evicted node's groups, and a node that has started sends all groups.
A node gathers one list at a time for all who ask, in pages of about 128 KiB. Clients other than Java's get an error for 5 s after a move, an eviction or a start. There are two new messages between nodes, so Java's lists can fail while nodes of b7274e2 are running.

**Test.** `GroupSharesTest`, of which five tests fail if moves aren't remembered, and `GroupListingTest`. One test is expected to fail. The tester's script is clean with and without its trigger: 2,033 direct lists under faults were whole.

Known issue: A list of consumer groups that a client other than Kafka's Java client asks of the nodes directly can lack groups without an error. That takes a move or failover after the client has learnt of the nodes,
and over 5 s between it and the client's question to the node that had the groups. For Java's client and `cleave group list` it takes 5 minutes, which is longer than their default timeouts. The groups are unharmed. A gateway's lists are whole or fail.
