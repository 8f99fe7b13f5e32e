# A very large group that is connected directly stalls after a split

Status: partly fixed.

The authors saw it [once](../consumer-groups.md#on-an-idle-machine): 100 members on 40,000 topics got some records 50 s late. Every record came, and the group didn't rebalance.

**Cause.** After a change of owner every member asks for the metadata of all the group's topics, and each topic is looked up at its owner for each member. That is four million lookups.

**Fix.** An answer must be newer than its request, so lookups can't be cached. But requests with the same lookups now share a question that hasn't left yet (`OwnerQuestions`).
A wide request's topics are sorted by hash, so all members cut the same questions, and an owner's queue holds each only once, however many members wait.
Java's consumer may create topics, so its lookups ask for tickets. Those are shared too, but if a topic is missing, each asker gets a ticket of its own.

**Rejected.** One round for the union of all waiting requests would share more, but a request about a healthy owner's topics would then wait for a dead owner's.

**What it costs.** A question about at most 16 topics waits for up to 5 ms if an equal one is on its way.

**Tests.** `TopicDirectoryTest.manyClientsThatAsk…` failed before the fix. In `WideQuestionsTest`, 100 members ask about 10,000 topics each, in orders of their own, and the owner is asked about
fewer than 100,000 instead of a million. Two more cases show that no answer is older than its request, and that no ticket is shared.

**What is left.** `large-group.yaml` then ran once at 25c2b439, on a crowded machine. It kept every promise and nobody rebalanced, but readers still waited 17 s after the split and 16 s after the kill. After the kill the load's
own process was 6 s late too, so some of that may be the hundred consumers' own work. The cause wasn't looked for, and no test in the build shows it.

Known issue: a directly connected group with around a hundred members and tens of thousands of topics can stall for about 17 s after a split or a failover.
