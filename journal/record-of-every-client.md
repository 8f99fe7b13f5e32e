# A record of every client under faults

**The problem.** The fixes since 3aceeb6 changed what each stock client is told, and most had been tested only by their authors.

**The method.** Independent testing, by a model that wrote none of the code, ran twelve variants of the supported clients against real processes, each directly and through a gateway.
Partitions were split, and nodes were killed, frozen, cut off and restarted. It recorded every request and answer, and checked them with a checker of its own. The rig isn't in this repository.
Each run also plants 263 faults in its record, among them a removed record for every client, and the checker must notice all. A real rollback of all disks was reported as a loss for all 24 clients.

| commit | runs | result |
| --- | --- | --- |
| 12b429e | 5 | They found [a consumer that stays at a stand-in](bugs/aiokafka-stays-at-stand-in.md) and [a batch that outlasts an eviction](bugs/plain-batch-outlasts-eviction.md). Sarama 1.22's idempotent producer once panicked in its own code. |
| 9180219 | 2 | Both passed, with about 410,000 acknowledged records together. |

No run lost an acknowledged record, stored an idempotent one twice, undid a commit, an edit or a deletion, or gave a short list or a stale end.

**What a pass doesn't say.** The checker only notes [plain librdkafka's reordering](bugs/plain-producers-reorder-in-moves.md), which three runs had after a full restart. It checks no bound on time, and one run had [a wait of 33 s](unexplained-runs.md).
It covers neither power loss, wrong clocks, limits, groups with several members and most of compaction, nor zones, backups, upgrades, mirrors, security and BookKeeper.

## Raw clients are shown a home

Several older scripts could no longer be played, and [were replaced](reviews-of-changed-checks.md), or had their rig corrected. Three sent no greeting and had a client id, so they were taken for Sarama and shown one node as every topic's leader.
Another script with such a rig could have passed without reaching its trigger. So for the last replays the rigs without a greeting asked for metadata without a client id.

## Leads that nobody has played

- aiokafka's admin client sends a deletion to any node, and returns `NOT_CONTROLLER` without raising an error.
- After gateways had restarted, a kafkajs consumer that only commits had no commit confirmed for 100 s or more, in three runs.
- Sarama 1.22's idempotent producer doesn't recover after a failed send, and its admin client can't describe settings.
- kafka-python 2.3 reordered 627 records through a gateway in an outage. It seems to reverse its own retries, and wasn't compared with Kafka.
- A node that has the last copy of an entry, and returns without its mount, may make an accepted loss final.
- Ledgers that are kept only for the newest backup may be neither repaired nor drained.
- A move that an operator holds took 130 KiB a second of each reserve on full disks, which would use up 1 GiB in two hours.
- aiokafka, Sarama and kafka-python fail a send at once on full disks. A plain librdkafka producer reordered records as the disks got room, with a kill shortly before.
- kafka-go's writer failed every send to an unlisted member, and its direct group reader read records again after changes of the ring. The manual doesn't claim that client.
- Streams' internal topics under a family's prefix enter its feed, so an application that reads that feed may loop.
- Connect's and Spring's creation of topics may make an ordinary topic under a deleted carrier's name.
- Below level 6, `cleave node drain --wait` may return early after a restore. After a restore, passing read errors may be taken for expiry.
- If a long-lived topic is deleted by mistake and created again by a producer, `cleave mirror copy` may give its copy the usual retention.
- An heir that restarts far over its limit of memory may have no room for new producers. A consumer whose first commits are refused for memory may skip records if it restarts at the end.

## Zones, power cuts, full disks and security

A second record, at 384cd3f8, added those faults and records of up to 1 MB. None of 208,797 acknowledged appends in five runs was lost, changed or doubled, and appends resumed within 2.6 s in each of 18 losses of one zone.
It found [forgotten repeats](bugs/full-disks-forget-repeats.md), [stranded aiokafka](bugs/secure-aiokafka-stays-at-stand-in.md) and [stopped groups](bugs/full-disks-stop-groups.md). Two of its three runs with 24 clients failed their checks without losing a record.
One met [a known issue](bugs/starting-node-ends-kafkajs.md) and had kafkajs's duplicates on an overloaded machine. In the other Sarama's idempotent producers hung on full disks, as they do on Kafka after an outage.
