# After a group's move, librdkafka's admin client crashed when it listed the offsets, and couldn't change them

Status: partly fixed.

**Found by** an independent tester of the clients.

**How it showed.** A directly connected admin client of librdkafka 2.0.2 made a call about a group's offsets, and the same call after the group's move. A list ended its process with SIGSEGV. A change or a deletion still got `NOT_COORDINATOR` 40 s later.

**Cause.** The admin client keeps a group's coordinator for as long as it goes on using it, whatever that answers. If an OffsetFetch is refused, it tells its consumer group to look again, although it has none. That is its issue 5040.

**Fix.** A node that doesn't serve the group fetches the offsets from the owner, for librdkafka and [Sarama](sarama-admin-fails-after-move.md) (`OffsetsRelay`). If the owner doesn't serve them within 2 s, or the question or the answer is large and it isn't its turn, the node closes the connection.
In the tester's script both kinds of list now succeed after the move. In a build that relayed nothing, the lists failed without a crash, and consumers found their new coordinator.

**Cost.** Two new messages between nodes, `PassedFetch` and `FetchAnswer`, and a round trip for each such list.

**The second fix.** Changes couldn't be passed on at first, since one could be held up between the nodes and act after a later one. [The owner's record](../ordering-at-the-owner.md) now orders those two, so the node passes on
commits without a member, and deletions of offsets and groups (`ChangeRelay`). It does so only for a connection that began after the move. On an older one the request may have been given up, so it gets `NOT_COORDINATOR`, as
it would from Kafka, and the connection is closed. The client's next call then succeeds. A question or a change of over 128 KiB, which is about 3,000 offsets, wasn't passed on at first. Those of up to 5 MiB now are, at 16 MiB a second (`RelayAllowance`).

**Why the first refusal stays.** In one run a client rewinds a group, its request and its hang-up are held up, and the group moves and goes on committing. In the other it is idle through the move, and then rewinds. The node gets the same bytes over the same connection, and passing both on would let the abandoned rewind act.

**The attempt.** We passed such a change on all the same, under the present ring, and left it to the owner's record. The idle client was served. But on real processes, a commit of 6 that came late over a connection from before the move
then undid another client's confirmed commit of 70, so this was taken back.

**Test.** `FormerCoordinatorIT.theNodeThatAGroupHasLeftStillGivesItsOffsets` fails without either fix.

**What we ran.** A real admin client of librdkafka 2.0.2 changed a group's offset six times after its move. At 5ad369d all six calls failed. Now the first got `NOT_COORDINATOR`, and four succeeded.
The other lowered the offset within 5 s of the reconnection, [which is refused for another reason](rdkafka-repeats-older-commit.md).
