# A list of groups that is asked of the nodes directly can be short

Status: partly fixed.

**Found by** reading the code, and then shown by an independent tester of clients' histories.

**How it showed.** Around a kill or a pause, Kafka's admin client got a list without an error that lacked one node's groups. So did a gateway's clients.

**Cause.** A stock client asks each node once and joins the answers, and repeats the question only to a node that didn't answer. If a group moves in between, from a node that answers late to one that has answered already, nobody lists it.
Nobody was asked about an evicted node's groups either.

**Fix.** [A gateway's list is now whole](gateway-list-misses-groups.md). A node says "ask again" while its table has a partition without a live owner.
The rest is open, because Kafka's request doesn't say when the other nodes were asked. Every node could list the whole cluster's groups, but nodes can't ask each other for them yet, and a client that doesn't merge the lists would show each group many times.

**Cost.** While any partition waits for an heir, direct lists wait too.

**Test.** `GroupListingTest` has one test for the part that is fixed, and one that is expected to fail. The tester's script is clean through a gateway, and still shows the bug directly.

Known issue: A list of consumer groups that is asked of the nodes directly, as `cleave group list` does, can lack groups without an error if a node fails or a partition moves while the client is asking.
The groups themselves are unharmed. List through a gateway, whose lists are whole or fail.
