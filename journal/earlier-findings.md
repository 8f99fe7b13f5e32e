# Playing the earlier findings again

Independent testing wrote 230 cases against four earlier commits: 79 for b7274e2, 21 for 5ad369d, 120 for 3aceeb6 and 10 for dd0c27e. Each starts real processes, and shows one bug or is clean.
About 200 hadn't been played since the hand-over, the append path and the storage were rebuilt. A model that wrote none of the product played them, with [these corrections](patches/replaced-scripts.patch). The scripts aren't in this repository.

The machine was shared, at loads of 50 to 340. With 7 to 12 at once, all of them took 25 minutes. Their controls weren't played.

## Results

| commit | played | clean | not clean |
| --- | --- | ---: | --- |
| 80a350a | all 230 | 226 | the four below |
| 3d71d35bd | 61, until the machine was needed for a build: two of dd0c27e's, and most of those about deliveries, stock clients and wrong answers | 61 | none |

| case | what it shows |
| --- | --- |
| `many-topics-lock-clients-out` | Sarama can't start beside that many listed topics, which is [a known issue](bugs/many-topics-lock-clients-out.md). |
| `gateway-tier-strands-clients` | kafka-python waits for its own gateway, which is [a known issue](bugs/gateway-tier-strands-clients.md). |
| `gateways-pass-connections-on` | Each consumer behind a gateway takes one of a node's connections, so 2,046 of 2,600 got a record in time. That is [a known issue](fan-out.md). |
| `backlog-starves-quiet-topics` | It showed in 1 of 4 runs, and in 2 of 3 on dd0c27e, so it is no regression. The client didn't ask one node for seconds. That is now [a known issue](bugs/backlog-starves-quiet-topics.md). |

Two cases couldn't be played at first on 80a350a, and were clean when played again unchanged.

- In `deletion-overtakes-new-feed`, librdkafka's deletion got `NOT_CONTROLLER` while the policy was moving partitions. [That refusal is known](bugs/rdkafka-not-controller.md), but it used to take an operator or a fault. The known issues now say so.
- In `size-limit-counts-spares`, the set-up found no spare files. By the log, the short retention's new ledgers had probably used them up.

## New corrections

| case | why | correction | on 3aceeb6 |
| --- | --- | --- | --- |
| `upgrade-empties-topics`, `old-records-missed-by-time` | They rolled from 5ad369d, beside which this version no longer runs. | They stop everything to upgrade, as the manual says. | Both still show. |
| `cached-rot-never-repaired` | Its reader no longer made the node notice the rot. | It also changes the file's time, which makes the node check it and leaves it cached. | It still shows. |
| `reclaim-age-spends-failover-memory` | Topics have become smaller, so 400,000 no longer filled 80% of the limit. | It makes up to 800,000, and stops at the same share. | It still shows. |
| `newer-java-collects-without-rest` | The policy spread the 800,000 topics that it wants on one node. | It turns the policy off. | Not played yet. |

## What a clean case doesn't show

- The scripts were written when no partition moved unasked. On a crowded machine the policy now moves some, so a script may strike a node that has ceased to be the owner. That wasn't checked case by case.
- About a dozen are races, and the folders' notes name them. One or two clean runs say little about those.
- `old-client-fails-on-compaction` is clean because the manual states the limit. The client of 5ad369d still fails on a compacted topic.
- Rot under an entry that is served from memory waits for the scrub.
