# An admin client failed after another one with the same id had touched the topic

Status: partly fixed.

Known issue: Admin clients on one host that have the same `client.id` and token count as one, as do such clients behind one NAT or proxy. After one of them has changed a topic, another whose connection is older can have its change of the same thing refused, and its connection closed. So can a younger one, if since it connected the other has emptied the same partition, or has set the same value and that has been changed again. A refused change does nothing, and a second call succeeds. Java's AdminClient asks again by itself. librdkafka is usually spared, but not on the first change over a connection that has long been open, when the two work at the same time or use different gateways, or when they delete records or a group's offsets. To avoid it, give each admin client its own `client.id`.

**Who found it.** An independent tester of [the ordering of late requests](../../docs/internals/late-requests.md), which caused it. A tool edited a topic and exited, and a service's next edit failed with `_TRANSPORT`. Both had the default id, `rdkafka`.

**The cause.** The tool's younger connection looks like the service going on after giving its own up.

**The fix.** When a client edits or deletes a topic, the node or gateway closes librdkafka's older connections with the same id that have changed a topic, and have carried no records and no group member's requests (`IdleAdmins`).
It does so at once if one has changed the same topic and has no request open, and otherwise when it has been quiet for a second. A late request then finds no connection, and a healthy client connects again before its next call.

**What it costs.** librdkafka may log the disconnection, or pass it to an error callback. A call that is sent in the moment of the closing fails with `_TRANSPORT`, even if it is about another topic.

**Why the rest is open.** Two clients with one id send the same bytes as one client that gave a request up, and asked for another value instead. In one run a client sends a short retention, which is held up together with its hang-up,
and then sets a long one over a new connection. In the other a service is idle, a tool with its id sets the long one, and then the service sends the short one. The wire names no process, so the server gets the same bytes from the same host at the same times.
Serving both would let the abandoned retention hide acknowledged records. That the tool has hung up shows nothing, since the first client may have exited too.
Closing connections early doesn't help a client such as kafka-python, which notices that only when its next call fails. Nor can the server [ask whether the caller is still there](late-request-without-a-trace.md).

**Which connection is older.** A secure gateway goes by when it accepted them, and the nodes by when it answered their logins. By our reading, two that log in at the same time can therefore each be refused once.
No late change gets through that way: a client that gives a request up has had its login answered before it connects again.

**A later attempt.** We refused only repeats of the same change, and no longer a different one over an older connection. Three cases of `LateTopicChangesTest` then failed, so it was taken back.

**The tests.** `IdleAdminsTest` shows the fix, and `LateChangeIT.clientsWithOneIdMayEditOneTopic` is expected to fail. The tester's script is clean, directly and through a gateway, and without its trigger.
