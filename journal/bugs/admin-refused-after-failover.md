# After a failover had ended, an idle librdkafka admin client's next call failed

Status: partly fixed.

Known issue: After a node has been evicted and has come back, it refuses changes on the connections that it had before, and closes them. An admin client that neither repeats calls nor notices a closed connection while idle, such as kafka-python's, then reports one error. The refused change does nothing, and a second call succeeds. librdkafka's idle admin connections are closed in time, and Java's AdminClient asks again by itself.

**Who found it.** An independent tester of [the ordering of late requests](../../docs/internals/late-requests.md), which caused it. The controller was paused for 3 s, and six seconds after the cluster was healthy again, `create_topics` failed with `_TRANSPORT`.

**The cause.** A change on a connection from before the eviction may have been given up during it, so it is refused however much later it comes.

**The fix.** A node that learns of its eviction closes librdkafka's connections that have carried no records and no group member's requests, as soon as they have no request open (`IdleAdmins`). The client connects again before its next call.

**What it costs.** librdkafka may log the disconnection, or pass it to an error callback.

A gateway's clients are refused in the same way [after a restart of all nodes](unrepeated-change-outlasts-restart.md).

**Why the rest is open.** In one run a client sends a short retention to a node that is cut off, gives up, and an operator sets a long one elsewhere. The cut ends, and the request arrives ahead of its hang-up.
In the other the client is idle through the same cut and the same edit, and then sends the same request. No server has seen a difference, so nothing that the others could tell the returning node would help.
Serving both would bring back [the loss of records after a cut](kb1-kb10-cut-node-acts-late.md). Refusing only where others have touched the topic would spare some calls. The owner's record could tell that for a day, but the refusal after an eviction is a documented promise, so it wasn't built.
Closing other clients' connections early would make their next call fail even if it only reads.
Nor can the server [ask whether the caller is still there](late-request-without-a-trace.md).

**A later attempt.** We left stock clients' changes to the owner's record alone. The healthy client was then served, and so was the held change of `SenderTest.anEvictionVoidsTheConnectionsFromBeforeIt…`, so it was taken back.
The same two runs can be made of a restart of all nodes, and of a failover below format level 2, where there is no record at all.

**The tests.** `IdleAdminsTest.anEvictionClosesOnlyLibrdkafkasAdminConnections` shows the fix, and `anEvictionCostsNoOtherClientAChange` is expected to fail, as is `LateTopicChangesTest.aRestartOfAllNodesCosts…`. The tester's script is clean.
