# After a group's move, librdkafka's admin client crashed when it listed the offsets, and can't change them

Status: partly fixed.

**Found by** an independent tester of the clients.

**How it showed.** A directly connected admin client of librdkafka 2.0.2 made a call about a group's offsets, and the same call after the group's move. A list ended its process with SIGSEGV. A change or a deletion still got `NOT_COORDINATOR` 40 s later.

**Cause.** The admin client keeps a group's coordinator for as long as it goes on using it, whatever that answers. If an OffsetFetch is refused, it tells its consumer group to look again, although it has none. That is its issue 5040.

**Fix.** A node that doesn't serve the group fetches the offsets from the owner, for librdkafka and [Sarama](sarama-admin-fails-after-move.md) (`OffsetsRelay`). If the owner doesn't serve them within 2 s, or the question or the answer has over 128 KiB, the node closes the connection.
In the tester's script both kinds of list now succeed after the move. In a build that relayed nothing, the lists failed without a crash, and consumers found their new coordinator.

**Cost.** Two new messages between nodes, `PassedFetch` and `FetchAnswer`, and a round trip for each such list.

**Why the rest is open.** The node would have to pass changes on too. One could then be held up between the nodes and act after a later one, and [nothing orders those two](kb31-rejoin-at-a-new-coordinator.md). That would trade a refusal for offsets that go back.

**Test.** `FormerCoordinatorIT.theNodeThatAGroupHasLeftStillGivesItsOffsets` fails without the fix. Its last assertion is expected to fail.

Known issue: After a group has moved, a directly connected librdkafka admin client that has used it before can't change or delete its offsets: the client keeps asking the former node, and gets
`NOT_COORDINATOR` on every call. Nothing is changed. Listing the offsets works, unless they are more than about 3,000, or have much metadata. Make a new admin client, or
connect it through a gateway.
