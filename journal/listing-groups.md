# Listing groups

## The problem

Kafka's ListGroups has no cursor and no id. A client asks every node that it knows, each at another moment, and joins the answers. When each node listed its own groups, one that
moved between two answers [was in neither](bugs/kb12-group-list-misses.md). Cleave moves groups at every split. Two repairs each opened a new hole, because clients differ:

| client | order of asking | repeats | one node's error |
| --- | --- | --- | --- |
| Java | together | dropped | retried at that node alone |
| librdkafka 2.0 | together | shown | lost if another answer comes later |
| Sarama | together | dropped | taken for an empty list |
| kafkajs | one by one, in the order of ids | shown | reported |

librdkafka also asks for the groups' descriptions at the node that listed them.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Every node lists everything | Never short, but two of the clients show each group once for each node, and a list costs the square of the nodes. |
| A range stays with its former owner until nobody is listing | A monitor never stops listing, and a restart forgets the ranges. |
| The first node that a client asks gives the list | Two clients with one id on one host take each other's turns, and one gets nothing. |
| The eldest live node gives the list | An eldest that restarts is the youngest. A client that has had the others' empty answers then gets one more. It would have to refuse for as long as a client may retry, so lists would fail throughout a rolling restart. |
| The live node with the lowest id gives the list | Chosen. The duty comes back with the node, so a retry at that node needs no memory and no clock. |

## The rule

A node gives no groups only if the lister has just promised to give them, after a write to its log. Otherwise it gives them all, so every doubt ends in a repeat and never in a gap.
`GroupListDuty` has two more conditions, which came from thinking through the clients above.

- **The client may not know the lister**, if it heard of the nodes while that was down. So a node that has been the lowest in the last 15 minutes, or has restarted, needs word that this client did ask the lister, and waits
  a second for it. Clients are told apart by host, token and id. One with an outdated list of nodes can therefore be excused by its twin. Kafka's list lacks the unknown broker's groups then too.
  Independent testing found the case that this missed: a node that had heard of neither the lister's eviction nor its return. The question therefore names the incarnation that it means.
- **The client may have had the lister's answer already**, as a failure or, before that node took over, as an empty list. The lister then promises nothing.

A node that can't answer tries for 10 s and hangs up, whoever the client is. Descriptions are passed on to the groups' owners, 16 KiB at a time and larger ones singly.

## Costs

A list takes two messages and a log write at the lister for each other node, and two messages for each page of each owner. It used to take none at rest. The lister holds all groups' names meanwhile, as a gateway does.

## What was run

Five clients listed 60 groups on four nodes, directly and through a gateway, through two splits, two drains, four kills, two pauses and a cut of 15 s between the lister and another node. The lister was the one killed twice and paused once.

| client | whole, direct | failed | a group twice | short | whole, gateway | failed |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Java 4.4 | 890 | 0 | 0 | 0 | 1,330 | 0 |
| librdkafka 2.0 | 679 | 8 | 2 | 0 | 1,246 | 1 |
| kafka-python 2.0 | 946 | 4 | 0 | 0 | 1,412 | 0 |
| Sarama 1.22 | 1,079 | 5 | 0 | 0 | 1,442 | 0 |
| kafkajs 2.2 | 641 | 2 | 1 | 0 | 923 | 0 |

All failures came with a kill or the cut, and all repeats with a kill.

That run showed the design's price: a cut between the lister and any owner failed every direct list for as long as it lasted. So `Detours` now copies such questions by way of a third node.
In a second run, with two such cuts, a kill of the lister and a split, no list of Java, librdkafka, kafka-python or Sarama failed in a cut. Two of kafkajs's did, probably because it first asks for all topics.
None of about 2,270 direct lists was short, and one had repeats, soon after the lister's restart.
