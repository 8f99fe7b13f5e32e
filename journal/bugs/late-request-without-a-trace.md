# A stock client's late change can act if nothing shows that it was given up

Status: open.

Known issue: A stock Kafka client's change can be held up in the network and act after later ones. An old `retention.ms` or a deletion to the end can then hide acknowledged records,
a deleted topic can come back empty, or a group's offset can go back. Cleave refuses such a request if it can tell that the client has given it up. So this takes a delay on the way to a server that stays healthy,
during which the client's hang-up doesn't arrive either. In addition, the client must never have repeated the request, or have repeated it under another host or `client.id`, or the request must create a topic
and reach another node than the deletion or come as Metadata. To avoid it, repeat a change that timed out from the same client until it is answered; delete records
up to an offset rather than to the end; and don't empty a topic by shortening its retention for a moment.

**Who found it.** It is what was left of two known bugs, about late changes and about a deletion that nobody repeats, after [late requests were ordered](../../docs/internals/late-requests.md).
Such a deletion is now dropped if its client has hung up, or its node has been evicted.

**Why it is open.** A stock request names nothing, and all that is known of its age is its connection's. On a connection that stayed open while somebody else changed the same thing, a delayed request
and a new one are the same bytes at the same moment. A server must refuse both or accept both. librdkafka doesn't repeat admin calls, so refusing both would give a healthy, long-lived client an error whenever
another client had touched the same topic. We refuse where the same client is seen to have gone on.

Two cases could be narrowed further, at the price of closing healthy clients' connections: an edit that its client follows with another value at another node, and a late DeleteRecords
that meets a new topic of the same name at a node that didn't see the deletion. A node's memory of changes also doesn't move with a partition, so a deletion to the end or a commit that is held up on its
way to a gateway, and overtaken through another, can act if the partition has moved since.

A process remembers the last 65,536 things that were changed, and a node tells the others of the first 4,096 settings of a request. Beyond that, only the hang-up and the eviction count.

**The test.** `LateChangeIT.anEditThatNobodyRepeatedUndoesNoLaterOneAtAnotherNode` is expected to fail.
