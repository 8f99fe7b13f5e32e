# A stock client's late change can act if nothing shows that it was given up

Status: open.

Known issue: A request from a stock Kafka client that changes settings, deletes records, creates, grows or deletes a topic, or changes a group's offsets can be held up in the network
and act after later changes. An old `retention.ms` or a deletion to the end can then hide acknowledged records. Cleave refuses such a request if it can tell that the client has given it up, so
this takes a delay between the client and a healthy server, during which the client's hang-up doesn't arrive either. In addition, the client must have gone on through another gateway, or
never have repeated the request, or have repeated a creation at another node or as Metadata. To avoid it, repeat a change that timed out until it is answered, through the same gateway; delete records
up to an offset rather than to the end; and don't empty a topic by shortening its retention for a moment.

**Who found it.** It is what was left of two known bugs, about late changes and about a deletion that nobody repeats, after [late requests were ordered](../../docs/internals/late-requests.md).
Such a deletion is now dropped if its client has hung up, or its node has been evicted.

**Why it is open.** A stock request names nothing, and all that is known of its age is its connection's. On a connection that stayed open while somebody else changed the same thing, a delayed request
and a new one are the same bytes at the same moment. A server must refuse both or accept both. librdkafka doesn't repeat admin calls, so refusing both would give a healthy, long-lived client an error whenever
another client had touched the same topic. We refuse where the same client is seen to have gone on.

Gateways could see more of that if they told each other, or the nodes, when their clients connected. That wasn't built.

A process remembers the last 65,536 things that were changed, and a node tells the others of the first 4,096 settings of a request. Beyond that, only the hang-up and the eviction count.

**The test.** `LateChangeIT.anEditThatNobodyRepeatedUndoesNoLaterOneAtAnotherNode` is expected to fail.
