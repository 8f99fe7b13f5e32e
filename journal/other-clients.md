# Other people's clients

**The problem.** Groups, partitions and settings had been tested almost only with Kafka's own Java client, by tests whose expected
answers came from our reading of the protocol. An earlier trial had found that most stock clients failed with their default settings, and
nothing in the build would have shown that again. [docs/reference/clients.md](../docs/reference/clients.md) has the results.

## Where the clients live

| option | verdict |
| --- | --- |
| test dependencies of `lab` | Rejected by reasoning. Kafka's broker, Spring and Cleave would share one set of library versions, and the first `./cleave` would download them all. |
| a last Maven module with its own tests | Rejected by reasoning. Its tests would run after the lab's instead of beside them. |
| **a folder outside the build, with a script that prepares it** | Chosen. The lab starts each program as a process, and Spring keeps the older Kafka client that it brings. |

Every client gets the same small program, which copies one topic to another. That exercises its consumer, its commits and its producer,
and all fourteen copiers share one cluster and one series of faults. Rebalances are counted at the server, by the group's generation,
since each client reports them differently.

## What the clients showed

- **Sarama 1.22 read and wrote everything and committed nothing**, without a word. By default it sends OffsetCommit in version 1, which Kafka 4 has
  dropped. Cleave parses requests with Kafka 4's classes, so it refused that version too. [It now reads it](bugs/kb13-sarama-commits-vanish.md).
- **kafkajs and Sarama rejoin when their coordinator changes**, and a leader's rejoin is a rebalance by the protocol's rules. So the promise of no
  rebalance holds for them only through a gateway. kafkajs logs this, and Sarama's heartbeat loop ends its session on that error. Neither was run against a
  Kafka whose coordinator moves.

## What the comparison with Kafka showed

The first run found two differences that we hadn't intended. A member's commit to a group that doesn't exist got `UNKNOWN_MEMBER_ID`, where Kafka says
`ILLEGAL_GENERATION`, and Cleave now says the same. Deleting an offset of a missing topic succeeds, where Kafka refuses. That one stayed, since a deleted
topic's offsets count towards their group's size until they expire, and this is the way to free them.

## What hostile requests showed

Kafka's message classes keep some arrays in hash tables that take cubic time to fill when names have the same hash code. Requests about topics
already avoided them, but the newer requests about groups didn't. **One JoinGroup or OffsetDelete with 8,192 such names went unanswered for a minute**, which
is when the test gave up, on a node and on a gateway alike. A join may now have 128 assignors, OffsetDelete is read by its schema, and the
responses of OffsetDelete and DeleteGroups hash their entries by place.

Reading the code showed two more ways to harm a neighbour. A flood of groups, such as from an application that draws a new group id at every start, could use all
of a node's room for new topics. New groups now stop at half of it. And a few groups with huge subscriptions could use all the memory for
subscriptions, so that no other group could gain a member. Its last 4 MiB are now kept for small ones.

A client that means harm can still fill either limit, by growing the groups that it has or with many small subscriptions. There is no quota on a
token's groups.
