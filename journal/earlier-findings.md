# Playing the earlier findings again

Independent testing wrote 230 cases against four earlier commits: 79 for b7274e2, 21 for 5ad369d, 120 for 3aceeb6 and 10 for dd0c27e. Each starts real processes, and shows one bug or is clean.
About 200 hadn't been played since the hand-over, the append path and the storage were rebuilt. A model that wrote none of the product played them, with [these corrections](patches/replaced-scripts.patch). The scripts aren't in this repository.

The machine was shared, at loads of 50 to 390. With 7 to 12 at once, all of them took 25 minutes. Their controls weren't played.

## Results

| commit | played | clean | not clean |
| --- | --- | ---: | --- |
| 80a350a | all 230 | 226 | the four below |
| 3d71d35bd | 61, until the machine was needed for a build: two of dd0c27e's, and most of those about deliveries, stock clients and wrong answers | 61 | none |
| 730f4694e, the final code | 167, with all ten of dd0c27e's. [The rest](#not-played-on-the-final-code) had no room. | 163 | the same four |

| case | what it shows |
| --- | --- |
| `many-topics-lock-clients-out` | Sarama can't start beside that many listed topics, which is [a known issue](bugs/many-topics-lock-clients-out.md). |
| `gateway-tier-strands-clients` | kafka-python waits for its own gateway, which is [a known issue](bugs/gateway-tier-strands-clients.md). |
| `gateways-pass-connections-on` | Each consumer behind a gateway takes one of a node's connections, so about 2,050 of 2,600 got a record in time. That is [a known issue](fan-out.md). |
| `backlog-starves-quiet-topics` | It showed in 1 of 4 runs on 80a350a, in the one on 730f4694e, and in 2 of 3 on dd0c27e, so it is no regression. The client didn't ask one node for seconds. That is now [a known issue](bugs/backlog-starves-quiet-topics.md). |

Three cases couldn't be played at first, the last on 730f4694e and the others on 80a350a. They were clean when played again unchanged.

- In `deletion-overtakes-new-feed`, librdkafka's deletion got `NOT_CONTROLLER` while the policy was moving partitions. [That refusal is known](bugs/rdkafka-not-controller.md), but it used to take an operator or a fault. The known issues now say so.
- In `size-limit-counts-spares`, the set-up found no spare files. By the log, the short retention's new ledgers had probably used them up.
- In `full-group-and-large-batch`, raw members got `NOT_COORDINATOR`, which they don't follow, after the policy had moved their group at a load of 350.

## New corrections

Another model read these, and found that each changes only a set-up. `cached-rot-never-repaired` now shows that damage is mended once it is found, and no longer that a read finds it.

| case | why | correction | on 3aceeb6 |
| --- | --- | --- | --- |
| `upgrade-empties-topics`, `old-records-missed-by-time` | They rolled from 5ad369d, beside which this version no longer runs. | They stop everything to upgrade, as the manual says. | Both still show. |
| `cached-rot-never-repaired` | Its reader no longer made the node notice the rot. | It also changes the file's time, which makes the node check it and leaves it cached. | It still shows. |
| `reclaim-age-spends-failover-memory` | Topics have become smaller, so 400,000 no longer filled 80% of the limit. | It makes up to 800,000, and stops at the same share. | It still shows. |
| `newer-java-collects-without-rest` | The policy spread the 800,000 topics that it wants on one node. | It turns the policy off. | It still shows. |

## What a clean case doesn't show

- The scripts were written when no partition moved unasked. On a crowded machine the policy now moves some, so a script may strike a node that has ceased to be the owner. That wasn't checked case by case.
- About a dozen are races, and the folders' notes name them. One or two clean runs say little about those.
- `old-client-fails-on-compaction` is clean because the manual states the limit. The client of 5ad369d still fails on a compacted topic.
- Rot under an entry that is served from memory waits for the scrub.

## Not played on the final code

These 4 were played only on 80a350a, where they were clean.

- Of 3aceeb6: `kept/reclaim-age-spends-failover-memory`, `kept/full-disks-never-expire`, `kept/backup-holds-expiry-silently`.
- Of b7274e2: `client/gateway-commits-fall-behind`.

These 59 were also clean on 3d71d35bd. The final code differs from that by a withdrawn message for transactions, and one rule of placement.

- Of 3aceeb6: `families/carrier-confirms-undelivered`, `families/deletion-overtakes-new-feed`, `combined/trim-takes-archived-from-feed`, `combined/carrier-confirms-after-loss`, `leads/lost-carrier-becomes-a-topic`, `combined/deletion-slips-past-mended-feed`, `leads/restore-ends-feed-silently`, `leads/feed-skips-expired-backlog`, `leads/rewrite-hides-loss-from-feed`, `families/grown-carrier-reorders`, `families/feed-repeats-after-reclaiming`, `families/redeclared-feed-repeats`, `combined/resumed-feed-revives-deleted-records`, `combined/new-feed-revives-compacted-values`, `families/named-unlisted-topic-is-dropped`, `families/carrier-append-time-differs`, `families/huge-record-wedges-feed`, `combined/lost-batch-stops-carrier`, `combined/lost-member-never-deleted`, `combined/full-disks-keep-fed-member`, `leads/member-refuses-carrier-for-good`, `families/carrier-stalls-gateway-clients`, `clients/carrier-stalls-gateway`, `families/feed-backlog-is-forgotten`, `families/refused-family-leaves-feed`, `operator/refused-family-makes-topic`, `clients/kafkajs-send-vanishes`, `clients/kafkajs-skips-after-split`, `core/slow-commit-erases-offset`, `core/gateway-repeat-undoes-commit`, `leads/stand-in-takes-held-commit`, `outside/renamed-rdkafka-undoes-commits`, `clients/gateway-reorders-in-failover`, `leads/half-created-topic-has-one-partition`, `core/half-grown-topic-is-shown`, `clients/growth-seen-half-done`, `clients/stale-position-called-expired`, `kept/concurrent-policy-edit-lost`, `kept/starting-node-refuses-valid-settings`, `reports/gateway-exceeds-lowered-limit`, `outside/renamed-rdkafka-dies-of-deletion`, `outside/renamed-rdkafka-stalls-after-move`, `combined/compaction-kills-sarama`, `reports/topic-codec-is-ignored`, `clients/sarama-rejoins-in-planned-move`.
- Of b7274e2: `kafka/one-partition-metadata`, `kafka/slow-failover-skips`, `history/kb8-rdkafka-stores-twice`, `kafka/static-leader`, `client/tail-goes-silent`, `kafka/lookup-by-time`, `storage/timestamp-search-after-deletion`, `history/search-by-time-after-deletion`, `history/gateway-serves-deleted-records`, `client/gateway-serves-deleted-records`, `client/gateway-stale-end`, `operator/produce-changes-values`, `client/close-leaves-commits-hanging`, `kafka/unreadable-batches`.
