# The consumer protocol

Kafka plans to make `group.protocol=consumer` (KIP-848) its default. Java's consumer failed clearly on Cleave, and librdkafka waited for ever in silence, since no broker offered the request.
[The internals page](../docs/internals/consumer-protocol.md) has what was built. Kafka's and librdkafka's sources were read for what clients send and how they take each error.

## Options

| option | outcome |
| --- | --- |
| Kafka's own assignors and coordinator, as a library | Not built. They need an image of all topics, which no node has, and `core` would depend on a broker's internals. |
| Storing each member's subscription | Not built. A hundred members that name 20,000 topics would take 28 MB. Each distinct one is stored once. |
| Storing the target assignment, as Kafka does | Not built. It would double the partitions' bytes and be logged at each join. A stable group's target is its holdings, so a new coordinator moves nothing. |
| Assigning in the heartbeat that changes the group | Not built. A thousand joins would assign a thousand times on the thread that carries appends. It is done in the group's tick, with a rest of 20 µs for each name and partition. |
| Keeping a member's epoch while it revokes, as Kafka does | Not built. A heartbeat from before the partition was taken, if it is held up, then looks like its release. |
| Keeping in memory which partitions a member has confirmed | Not built. After a move the coordinator would have had to ask by an error, which costs librdkafka a heartbeat's interval. |
| Owners telling groups of changes to topics | Not built. Every topic would have to know its groups, and every node all patterns. The group asks instead. |
| OffsetCommit and OffsetFetch in version 9 | Not built. Kafka demands them, but both clients use versions 8 and 7 without complaint. A gateway passes requests on verbatim, so it would have sent older nodes a version that they refuse. A fetch of offsets thus names no member, and isn't fenced. |
| Members of both protocols in one group | Not built. A group is stopped in order to change over. |

The relays that pass a group's requests on to its owner were merged first: five classes became `GroupRelay` and its messages, which are unchanged. The new requests need no relay, since both clients follow a group.

## What the simulation found

Its members take up to 2 s over an assignment and send heartbeats meanwhile, and a twentieth of their requests are held up for seconds.

| guess | what happened | now |
| --- | --- | --- |
| A static member that hasn't been told of any partition may be replaced by anybody. | In 2 of 40 seeds a late join of its earlier process replaced it, and it was fenced. | The instance's record of changes refuses that join. |
| An offer can be withdrawn at once if the member has unsubscribed from the topic. | In 2 of 600 seeds the member was still taking the partition, and it had two readers. | The member gets 15 s to begin. |

The second is a clock deciding whether. The other choice was to wait for the rebalance's timeout and then remove a healthy member, since Java's consumer can't find a topic that it has left and never confirms it.

## Before it was turned on

The simulation passed seeds 1,000 to 1,999 and the usual 200 with the hand-over that continues logs. Eleven safeguards were then taken out in turn, under that hand-over:

| without | seeds that failed | a unit test failed |
| --- | --- | --- |
| an offered partition stays | 3 of 200 | yes |
| a revoked one waits for its release | 12 of 25 | yes |
| only the latest epoch moves partitions | 11 of 121 | yes |
| an old epoch commits only what it has held since | 12 of 15 | yes |
| a rejoin turns taken partitions into offered ones | 1 of 200 | no |
| late joins and leaves are ordered | 10 of 78 | no |
| 15 s to begin | 2 of 200 | yes |
| a silent holder is asked | none | yes |
| a revocation raises the epoch | none | yes |
| only the latest survey counts | none | no, so one was written |
| a live static member can't be replaced | none | yes |

`ConsumerProtocolScript` put 27 questions to Kafka 4.4 and to Cleave, before and after a split and a kill. The only difference was that Kafka refuses a member's commit in version 8.

A node of dd0c27e hangs up on both requests, and Java's admin client asks for the new description of every group. The table's level would have told a gateway, but a gateway has no table.
So a connection keeps which requests its node offered, and the gateway answers in its place.

## What independent testing found

It ran both clients on real processes through 14 faults, 3 full restarts and 181 splits and moves. No partition had two holders, and no commit was lost or stale.

| finding | cause | now |
| --- | --- | --- |
| With a move every 6 s, dead members left 41 partitions unread for 216 s. | Each new coordinator gave everybody a whole session, in the classic protocol too. I had seen that, and guessed that moves would be too rare. | `RollCall` stores how long a new coordinator has waited. It begins after 4 s, or [at once if the last coordinator was still waiting](bugs/moving-group-keeps-dead-member.md). |
| A leave just after a move was lost. | Clients don't repeat one. | The former owner passes it on, in both protocols. |
| librdkafka could neither commit nor learn its assignment for 114 s. | It gives a heartbeat up after one interval, which was 200 ms in a rebalance, and the answer waited behind a commit that is held for 1 s after each reconnection. | Only members that hold nothing get the short interval. |
| A group skipped the first 25 records of a topic that was made anew. | A commit names its topic only by name, and the holder of the deleted one committed its position. | A commit counts only for the life that the roster shares out. |

## What is open

- A group that never stays for 15 s keeps an offer to a member that has unsubscribed.
- A list for a pattern is a scan by every owner. A node makes one at a time and rests as long as it took, but no quota counts it, since a pause would hold up heartbeats.
- The limit of 25,000 topics is calculated; a test has assigned 30,000 without offsets.
