# Metadata while a topic's owner is away

## The problem

Only the owner of a topic's partition 0 knew its id and its count. When that owner was silent for over 4 s, Metadata had two things to offer, and each harmed somebody.
An error without partitions makes [a consumer drop the topic](bugs/slow-failover-skips.md) and lose its positions. No answer [holds up a producer's healthy topics](bugs/new-producer-held-up.md).
So the node guessed which it had before it. But the two can send the same bytes, and [three](bugs/slow-failover-skips-rdkafka.md) [more](bugs/named-producer-held-up.md) [bugs](bugs/rdkafka-consumer-stalls-after-outage.md) followed.
Kafka has no such choice to make, since every broker knows every topic.

## Options

Only the last was built, and the costs of the others are estimates.

| option | cost for a topic of one partition | verdict |
| --- | --- | --- |
| A stored copy at a second hash | a second item in memory, checkpoints and hand-overs, and a second write when an append creates it | Exact, but it nearly doubles the items. Every deletion would need a second node, and old topics need a copy made. |
| The same, only for topics that stock clients have asked about | none for the millions that Cleave's client writes | A first lookup would wait for two logs, and deletions still need a second node. |
| A copy in another node's memory, kept up to date in the background | 16 bytes, sent again at each move | After a cut between the two it is stale for as long as the cut lasts. A count that goes back misleads. |
| Nodes remember what they were told | none | Stale in the same way, and a new node knows nothing. |
| Read the owner's log without fencing it | none | It needs the store, whose absence is the usual reason for a slow failover. |
| Count the partitions that exist | none | A growth that stopped half way gives a count that the topic never had. In a small cluster the last partition is often on the same node. |
| Keep the count in the other partitions | none | Chosen. |

## The design

Partition 0 already copies its settings to every other partition before a change is acknowledged. The count now goes with them, which is two or three bytes in each. They hold none [while it is changing](bugs/half-grown-topic-is-shown.md). `Siblings` asks partition 1 and two more.

- If one of them exists, it has the id and the count.
- If partition 1 doesn't exist, and [nobody is about to create it](bugs/half-created-topic-has-one-partition.md), the topic has one partition or doesn't exist. For a request that would create it, that is the same thing, and it is told of one partition without a leader. Java's consumer and producer and librdkafka's producer ask that way by default.
- Otherwise there is no answer. Brands now decide only how: librdkafka's request is held, and others are disconnected. A connection that has carried a request of Java's or librdkafka's producer can't be a consumer's, and gets the error.

The count is stored only at format level 2. When the level is raised, each owner goes once through its topics and has the count copied, and a lookup catches any topic that was between owners. Until then such a topic gets no answer, which is slow but right.

A node that has waited in vain for an owner doesn't wait for it again until it has been heard. Clients ask all the time while a partition has no leader, and each wait held up their appends.

A cut between two nodes evicts neither, and may last. `Detours` therefore copies lookups by way of a third node once one has gone unanswered, so such an owner isn't away at all.

## What was run

An owner was killed while the coordinator was paused, for about half a minute. Four librdkafka consumers and two of kafka-python, half of them behind a gateway, read three topics without ever committing, and refreshed their metadata
every 2 s. One topic was healthy, and the others, of one and of four partitions, were that owner's. No consumer rebalanced or skipped a record, and all read the healthy topic throughout. New librdkafka producers that also wrote
to the other two had their healthy topic's first acknowledgement after 1.4 s directly, and 0.8 s through the gateway.

## What is left

[Two waits](bugs/named-producer-held-up.md). Only a second stored copy of every topic would end them, and that didn't seem worth its cost for an outage that already stops the topic.
