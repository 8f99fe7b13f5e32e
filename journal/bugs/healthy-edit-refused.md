# A healthy admin client that sets a value back can have its connection closed

Status: partly fixed.

Known issue: An admin client that spreads its requests over several nodes can have a change refused, and its connection closed, although nothing is wrong. It happens when the client sets a topic's setting to a value, the setting is changed, and the client sets the first value again at another node, over a connection that was open all along and didn't make all those changes. It also happens when it makes the same creation, edit, growth or deletion of records over two such connections, and the topic has been deleted or found missing in between. And it happens when it empties a partition or lowers an offset while that is being moved, and again afterwards over an older connection. A refused change does nothing. Java's AdminClient asks again by itself, and kafka-python reports `KafkaConnectionError`. Call again: the new connection is served.

**Who found it.** An independent tester of [the ordering of late requests](../../docs/internals/late-requests.md), which caused it. One kafka-python client set `retention.ms` to two values in turn, and 4 of 20 edits failed.

**Why the rest is open.** The nodes see X at node A, then Y, then X on an old connection to node B. They see the same bytes in the same order if the client first sent X to B, gave that up, and repeated it at A.
That A answered, over a connection that is still open, is true in both cases. The only difference is a hang-up, which the network can hold back. In the second case X may be a short retention that hides acknowledged records,
so a server must refuse both or risk that loss. We kept the refusal.
Nor can the server [ask whether the caller is still there](late-request-without-a-trace.md).

**What was narrowed.** An edit is no longer refused if its connection began after the first X was heard of, or if both came over one connection to a gateway. Neither can be a first attempt.
That doesn't help the tester's client: 3 of its 20 edits still failed.
Nor is it refused if every edit since the first X came ahead of it on its own, direct connection. Even a late one then only restores the value that its client had asked for last.

**The other two cases.** The same change over two connections, with the topic's deletion in between, is again a first attempt and its repeat in one run, and two calls in the other.
And a node that has forgotten a change must refuse or risk that it was the repeat. Any finite memory has such a limit.

**A later attempt.** We served such an edit unless a younger connection had overtaken it. Five cases of `LateTopicChangesTest` then failed, each of which guards against a late edit, so it was taken back.

**The tests.** `LateTopicChangesTest` checks what was narrowed, and that nothing else gets through. `LateChangeIT.aHealthyClientMaySetAValueBackAtAnotherNode` is expected to fail.
