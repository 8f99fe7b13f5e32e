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

## What the switch waits for

`Api.HAS_CONSUMER_PROTOCOL` stays off until these are done. Until then no example of its bytes is recorded in `formats/`, and they may change.

- Somebody who didn't write it must try to break it on real processes, under load and faults, with security on.
- While nodes of dd0c27e may run beside it, a gateway must refuse both requests itself if the group's node doesn't know them. Such a node hangs up, and Java's admin client asks for this description of every group, so an upgrade would break its describing of classic groups.
- Its safeguards must be taken out in turn, to see that the simulation notices. That has passed 320 seeds since its last finding, and not yet a thousand.
- `TenantsIT` must run with it on. Its cases are written, and are skipped until then. No real client has yet used a static member, `range`, an unlisted family's pattern, or librdkafka's description.
- A script must compare its answers with Kafka's in the oracle.
- A large group must be timed through a split, and so must the lists for patterns among millions of topics. Each is a scan by every owner, and no quota counts it. The limit of 25,000 topics is calculated; a test has assigned 30,000 without offsets.
- The manual's pages on groups and on the protocol, and the README's limit, must be rewritten.
