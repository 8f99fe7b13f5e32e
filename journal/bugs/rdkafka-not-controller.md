# librdkafka's deletion of a topic got NOT_CONTROLLER on a cluster without faults

Status: partly fixed.

Known issue: librdkafka's admin client can get `NOT_CONTROLLER` for a topic's deletion although nothing has failed. It happens after the controller has moved, if the client already had a connection to the new one or to a gateway,
and that wasn't closed in time. It also happens once after another client has deleted the same name. Nothing is deleted then. Call again. An admin client that is made from a producer or a consumer can stay refused until that refreshes its metadata.

**Found by** an independent tester, as a lead.

**How it showed.** One admin client created and deleted topics. Alone it saw no error. After each of three moves of the controller's partition, its next two deletions failed, and one failed after another client had deleted the name.

**Cause.** librdkafka shows every refusal to its caller. It first asked the old controller, and then the new one over a connection that was [older than its seat](../deleting-topics.md).

**Fix.** A node that gets or loses the seat closes librdkafka's idle admin connections that have changed a topic there. The client connects again and fetches new metadata. In the same run, one deletion failed after the moves instead of six.
librdkafka may log the disconnection, and a call that is sent in that moment fails.

Through a gateway, a deletion still failed after each of six moves, with `NOT_CONTROLLER` or a transport error. The gateway now closes such a client's connection too, once its own connection to the controller for that client has ended
and the client has been quiet for a second. In the same run with librdkafka 2.0.2, which waits 2 s after each move, none failed.
It now closes that connection as soon as the new controller has answered it, unless a request is open. It also closes one that has changed topics but never deleted, once that is quiet.

Any other client's deletion through the same gateway used to cost a refusal too, since that took the gateway's one spare connection. The controller now gives each spare a random stamp, and a gateway keeps the last one from before each client's connection.
A client that finds no spare gets a new connection, which the controller backdates to that stamp. So the controller's check is the same as for a direct client, and no clock is involved. It keeps 16,384 stamps, and an unknown one is refused.

| failed deletions of librdkafka 2.0.2 through a gateway, one run each | before these last changes | after |
| --- | --- | --- |
| four clients at once, each with its own names | 12 of 100 | 0 of 100 |
| 0.6 s after a move | 10 of 10 | 0 of 10 |
| at once after a move | 10 of 10 | 2 of 10 |
| a connection's first, 3 s after a move | 5 of 5 | 0 of 5 |
| without a break through 10 moves, with a `reconnect.backoff.max.ms` of 100 | 40 of 771 | 29 of 396 |

So a client that never rests is no better off, and can be refused several times in one move, since it connects again before the gateway has reached the new controller.

Independent testing later had a direct client repeat a deletion every 0.3 s after a move. All its 87 and 94 calls in 30 s were refused, while with gaps of 2 s the third succeeded at the latest.
It keeps the former controller until it loses a connection, and that closed only idle ones. A node that isn't the controller now closes such a client's connection after each refused deletion.
The same case had 95 refusals in 30 s before that, and at most two in each of four moves after it, or three with gaps of 10 ms. A connection that has carried records or a member's requests stays open, since it could lose their answers.

The price is that [clients that never delete are disconnected too](gateway-closes-admins-that-never-delete.md).

**Why another client's deletion of the name can't be told apart.** In one run a client sends a deletion, which is held up together with its hang-up. Its operator deletes the topic with another tool, and a new topic of that name takes records.
In the other run the first client is idle, and the operator does the same. Now the held deletion arrives, and the idle client sends its own. Every server has had the same bytes at the same times, and serving both loses the first run's records.

**Why the rest after a move is open.** Closing connections early is the attempt that we made, and it can't be complete. A call can be on its way while the connection is closed, and one that has changed no topic may be a consumer's or a producer's, to whom closing is an error too.
The new controller can't tell the two runs above apart either, and doesn't even know which names the old one has deleted. It could be told of those, which would spare the other names. That isn't impossible, but it wasn't built:
it needs a new protocol between controllers, in which a mistake deletes a topic, while a refusal loses nothing. b7274e2 refused these calls too.

We later tried serving connections from before the move, and `ControllerTest.aConnectionOpenedDuringTheHandOverMayNeverDelete` failed. Knowing the old controller's names would mend that only for a deletion that was repeated.
One that was given up during the move, and not repeated, leaves no name behind. It is refused today and would then act, so we kept the refusal.

A gateway also closes the connection, without an answer, if it hears of the move just after passing a deletion on. A test that expected only `NOT_CONTROLLER` there failed in 1 of 15 runs. It now takes either, and watches the new topic for 2 s.
Somebody else checked that change. The hang-up is right, since the deletion's outcome is unknown then. But the test no longer demanded any refusal, so it now sends a second late deletion once the gateway has reached the new controller, which must get `NOT_CONTROLLER`.

**Tests.** `IdleAdminsTest.aNewControllerClosesThoseThatHaveChangedATopic` and `LateDeletionIT.aGatewayClosesLibrdkafkasIdleConnectionOnceTheControllerHasMoved` show the first fixes, and `LateDeletionIT.butClosesThatOfLibrdkafkaAfterTheRefusal` the last. Two more tests of `LateDeletionIT` fail without the later ones, and with `ControllerTest` they check that a stamp lets no late deletion through. `RecentDeletionsTest.aHealthyClientMayDeleteANameThatAnotherHasDeleted` is expected to fail.
