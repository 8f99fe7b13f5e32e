# Independent checks of transactions, hidden moves and the upgrade

**The problem.** Transactions were to be turned on, and former owners had begun to pass stock producers' appends on. Each needed a check on real processes by a model that hadn't written it,
with its own record of what clients sent and got. [A patch](patches/independent-checks.patch) has the scripts, which need root and aren't part of the build. Each says at its top how to run it.

Every cluster had four nodes in network namespaces of their own, three of them with the store and a coordinator. The machine was shared, at loads of 30 to 200, so no wait here is a measurement of speed.
Faults were kills, SIGTERM, pauses, cuts in one or both directions, packet loss, old disks, full restarts, and strikes at one end of a move within 0.3 s of its order.

## Transactions

`transactions` runs 16 producers that send raw requests in both protocols, directly and through a gateway. They are fenced, race their successors, outlast their timeouts, and send late batches, offsets and commits.
kafkajs and librdkafka write and read beside them, and raw readers start at random offsets. The topics are kept, compacted, expiring, trimmed, and deleted again and again.

| commit | settings | transactions | ring changes | full restarts | result |
| --- | --- | ---: | ---: | ---: | --- |
| 932a811c | `seed=1`, old protocol only | 2,900 | 176 | 1 | kafkajs [read 346 aborted records and skipped committed ones](bugs/kafkajs-reads-aborted-records.md). |
| 932a811c | `seed=2` | 8,400 | 116 | 2 | The same, and one finding that was the check's own. |
| 13327a82 | `seed=3 every=.5 gossip=1s` | 7,700 | 221 | 4 | The same, and nothing else. |
| 13327a82 | `seed=4 retention=604800` | 9,300 | 102 | 2 | The same, and nothing else. |
| 0eb26e8f, with the fix | `seed=5` | 7,400 | 84 | 2 | Every promise held. |
| 2db954a8, with packed topics | `seed=6 many=100000 retention=604800` | 2,000 | 58 | 2 | Every promise held, and Cleave's client read back all 211,831 records of the 100,000 further topics. |
| 2db954a8, with `-Dcleave.continuations=true` | the same with `seed=7 faults=heirs,heirs,heirs,midmove` | 8,300 | 41 | 3 | Every promise held, and all 230,116 such records were read back. 17 nodes were killed, aimed at the 0.3 s after they began to serve a partition. |

The check's own finding was a new batch that the script sent 16 ms after its commit had been confirmed, in the old epoch. It reached the partition before the marker, and so joined the committed transaction.
No client sends that, since it commits only once its batches are answered. The script now sends such batches after aborts, where the danger is that they join the next transaction, and does so more often.

The checker noticed all 13 faults that were planted in the record of seed 5. Java's producer, TLS, zones and restores weren't covered, but `lab/episodes.sh transactions` has them.

## Partitions that keep moving

`moves` runs 18 producers: Java's, librdkafka's, kafka-python's, kafkajs's and Sarama's, with defaults and with `acks=0`, most also with `acks=1`, and raw ones that behave as kafka-go is said to. A group of each real client reads.
The checker noticed all 25 faults that were planted in one record.

| commit | settings | ring changes | result |
| --- | --- | ---: | --- |
| 932a811c, before passing on | no faults | 32 | Each direct producer with `acks=0` lost 20 to 62 records, two producers reordered, and kafka-python had 14 sends fail. |
| b3f48f53 | `every=.3 refresh=1500` | 182 | Nothing was lost, repeated, reordered, refused or rebalanced. |
| b3f48f53 | `every=.5 gossip=2s refresh=4000` | 103 | The same. A raw producer whose own connections race each other is excused from order. |
| b3f48f53 | 13 faults | 127 | No acknowledged record was lost or misplaced, idempotent producers were exact, and no group skipped. The others repeated and reordered records, and those with `acks=0` lost up to 13%. |
| f111fd14 | `faults=roll every=2`: six SIGTERMs, each once the status was healthy | 47 | Java, librdkafka and kafkajs lost, repeated and reordered nothing. **Sarama's default producer stored one record twice in two of the stops**, and with `acks=0` it lost one. kafka-python had one send fail. |
| f111fd14 | `faults=term`, at a load of 230 | 27 | No acknowledged record was lost. The script stopped a second store member while the first was still starting, so this was an outage of 20 s, and no rolling restart. That is why `roll` exists. |

Sarama's repeats came 8 s after the signal, which is when a stopping node exits. So its home probably ends with a request begun, but that isn't proved. The raw producers with `acks=0` lost one record for each restart.
That is probably their first write on a connection that the stopped node had closed, since they never read from it.

## The upgrade from dd0c27e

`moves old=...` upgraded four nodes to f111fd14 one at a time through 44 ring changes, raised the level to 7, and restarted everything. No acknowledged record was lost or misplaced, and no group skipped or read again.
Until the last node had been upgraded, producers without idempotence fared as on dd0c27e: those with `acks=0` lost up to 67 records, and two reordered. librdkafka's default producer kept its order.

The audit of `lab/upgrade.sh` ran once with seed 1, for 20 minutes at loads of up to 265. It upgraded, went back, upgraded again and raised the level. The lab's checker passed all 21 workloads, and what the readers got of 1.7 million records broke no rule.
But **it ended unfinished, before its read-back.** It gave up waiting for a paced merge, which was still copying steadily, at 117 topics a second. The pace had been drawn from 100 to 500, and the slow run had made the partition large.
The audit now lifts the pace before the same wait. That change has been compiled, but neither run nor checked by a second reader, and the upgrade should be audited again.

## The consumer protocol

`members` ran once on 2a3e26bb1, with five of Java's consumers, 17 faults of which three were full restarts, and about 100 ring changes. No partition had two holders, all 3,574 records were read exactly once, and in the half without
changes to the group no partition changed hands. The run plants four faults in its own record, and noticed them. But partitions changed hands only 20 times, and librdkafka, static members and stale commits weren't tried. That is too little to turn it on.

## Six older scripts that couldn't be played

Each was played once on f111fd14, as a corrected copy. The corrections are those of [an earlier patch](patches/replaced-scripts.patch): two rigs no longer look like a client that is given a home node, and one script waits for partitions to settle.
The first five weren't played again on the commit that had their bugs.

| script | what it showed |
| --- | --- |
| `bulk-link-collapses` | Clean. 40 consumers got 954 MB of the 1,000 that the link carried, with no storage error. |
| `crowded-link-reads-nothing` | Clean. 150 consumers got 1,441 MB of 1,500, and the node hung up on none. |
| `tenant-fills-topic-memory` | Clean. The careless tenant was refused in round 404, and the other could create topics, start producers and fail over. |
| `huge-record-wedges-feed` | Clean. The feed went on after each kill. |
| `new-epoch-starts-early-reclaim` | Clean, with no correction. The reclaim age stayed at the retention. |
| `cached-rot-never-repaired` | Clean on dd0c27e. On f111fd14 it couldn't be played, in two tries: the reader got the right records, and the node didn't notice the rot within 20 s. Its control, which drops the page cache, was noticed and repaired in a second. So that read now probably comes from the cache, and such rot waits for the scrubber. The script needs another way to make the node look. |

## Serving before rewriting, and relief

Both were to become the default. The checks are the audit's own, with new episodes that `lab/episodes.sh` lists. `ballast` adds 150,000 topics with one writer, and `sluggish` makes every sync 120 ms slower,
so that a new owner rewrites for a second or more. `heirs` then strikes up to four owners in a row in that time, by a kill, SIGTERM, a pause or a cut, and `heirs-restart` kills everything up to three times.
The machine was shared, at loads of 50 to 200, so no wait here is a measurement of speed.

**The first aim was too early.** A build whose heirs ignored continuing logs passed a short run. Its owners had been struck within 0.3 s, before anything that they wrote was durable, and so had acknowledged nothing.
With two strikes of three put off to between 0.45 and 0.9 s, the same short run lost 99 records and broke eight kinds of rule. Runs with the early aim also had strikes at 0.5 s, but they prove less than their counts suggest.

| build | audit and seed | episodes | aim | continuing logs applied | result |
| --- | --- | --- | --- | ---: | --- |
| f905b61c2 with the switch | `Audit` 2003 and 2002 | its own | none | 0 | Passed. The second had a short retention, and one record left to read back. |
| the same | kept 1 | `strike,restore,faults,damage,restart,move` | none | 0 | Unfinished. It waited for an expiry that its own backup held back, as documented. A restore now gives that backup up. |
| the same | kept 2 | `keep,ballast,sluggish,heirs,heirs,heirs-restart,heirs-restore,heirs` | early | 46 | Passed, with the backup given up by hand. |
| the same | kept 102, with zones | `ballast,sluggish,heirs,heirs-drain,damage,heirs-restart,power,heirs,full` | early | 26 | Passed. |
| the same | family 5 and 8 | `heirs`, `heirs-drain`, `heirs-restart`; and a hot range with slowed owners | early | 8 | Passed. |
| the same | feed 7 | `ballast,sluggish,heirs,lag,heirs-restart,keep,restore,heirs` | early | 25 | No record was wrong. It failed because a move that had ended just after the backup was open again after the restore. That rule was wrong, and now goes back to the last look before the backup. |
| the same | transactions 4 | `ballast,sluggish,heirs,heirs,heirs-restart,faults` | early | 16 | No record was wrong. It failed for [one transaction of librdkafka's](bugs/rdkafka-transactions-fail-under-faults.md), and [a Java producer hung](bugs/timed-out-producer-spins.md). |
| with pulls, and relief | kept 5 | `ballast,sluggish,heirs,heirs,heirs-restart,heirs-drain,heirs` | early | 48 | Passed. |
| the same | transactions 7 | `ballast,sluggish,heirs,heirs,faults` | early | 2 or more | No record was wrong. It failed for two of librdkafka's known aborts, and for a transaction that timed out as its client was finishing. |
| the same | family 8 | `ballast,hot,chase,slow-source,sluggish,heirs,slow-source,heirs-restart` | early | 4 | Passed, with nine changes by the policy. But both paced splits [were cut over at once](bugs/follower-ignores-pace.md). |
| the same | family 11 | `ballast,hot,restrained,slow-source,sluggish,heirs,heirs,restrained` | later | not counted | Passed. A pinned partition stayed, and so did one with the policy off, also under a new lease holder. |

`heir-loses`, in [the patch](patches/independent-checks.patch), empties three disks of seven while the new owner is rewriting, and accepts their loss. It took those of the source's log with the new owner alive, the same with everything killed, and those of the new owner's log.
Each time the cluster served again, no record had moved, and nothing that was acknowledged afterwards was lost to a kill or a full restart. Every earlier record of which a disk still had the bytes was readable: 24, 12 and 3,404.
A fourth round, with two new owners in a row, served again too, but the script ran out of time while it read.

`moves` passed on f905b61c2 with the switch, under kills of heirs. With `old=` it upgraded four nodes from dd0c27e, and four from f905b61c2, to the build with pulls and relief. It now plays two faults after each node's upgrade.
Through 92 and 130 ring changes, and more faults at level 8, no acknowledged record was lost or misplaced, idempotent producers were exact, and no group skipped.

## Carriers' standing promises, and connections that change threads

`promises` ran once on fc942001a, with 40 s of faults and 32 ring changes. Twelve members went through 1,546 deletions and 452 lowered limits, each followed at once by a batch through their carrier. Every such record was in the next life, and every oversized one was refused.
Eighty raw producers had 64,354 small and large appends acknowledged, without waiting for each. Every answer came in its turn, and no record was lost, repeated or reordered within its connection.
The script can't see whether a connection did change threads, and it had no TLS, quotas, feeds or `acks=0`. It noticed three faults that it planted in its own record.

The four audits of the build passed on that commit with relief on. Relief hasn't been tried independently under overload, a slow link or a lack of memory.

## Upgrades and earlier findings

The machine was shared, at loads of 70 to 300.

| `lab/upgrade.sh` from | to | seed | result |
| --- | --- | ---: | --- |
| dd0c27e | 3585f3f | 1 | It passed, through 298 completed changes of the ring. All 1,393,160 acknowledged records were read back. |
| f905b61 | 3585f3f | 2 | It passed, through 195. All 716,709 were read back. |
| 3585f3f | f755e037c | 2 | It passed, through 280. All 1,081,326 were read back. |
| dd0c27e | f755e037c | 1 | **Unfinished.** It went there, back and there again and raised the level, and the lab's checker had passed 15 workloads. It was then stopped to free the machine, before the full restart and the audit's verdict. |
| dd0c27e | 80a350a | 2 | **It failed** with `SPLIT_OVERDUE`, [by a mistake of the check](bugs/paced-split-seems-to-stand-still.md). All 689,670 were read back. |
| dd0c27e | 730f4694e | 2 | It passed. All 1,667,680 were read back. This run and the next two ran side by side, at loads of up to 400. |
| 80a350a | 730f4694e | 2 | It passed. All 1,302,082 were read back. |
| dd0c27e | 730f4694e | 1 | **It failed**, since one client behind a gateway of dd0c27e [finished no round for 60 s](unexplained-runs.md). All 2,055,700 were read back, and nothing else was found. It wasn't run again. |

Each of the ten scripts that were written against dd0c27e was played once, on 3585f3f.

| scripts | result |
| --- | --- |
| `kafkajs-without-a-home`, `failed-handshake-ends-store`, `java-producer-strands-sends` | Clean. The first couldn't be played at first, because that checkout lacked kafkajs. |
| `short-lived-producers`, `deleted-topics-fill-group`, `short-list-scans-everything`, `quiet-topic-reads-whole-log` | Clean. |
| `slow-readers-hold-memory`, `gateways-pass-connections-on` | They show, and are known issues. |
| `partitions-share-a-node` | It shows: of six partitions on three nodes, the busiest led 79%. That wasn't among the known issues, and has been worked on since. |

Of the scripts against earlier commits, only these were played, once each and on 3585f3f. The machine had no room for more. Apply [the corrections](patches/replaced-scripts.patch) before playing the rest.

| scripts | result |
| --- | --- |
| 3aceeb6's group `data` | Fifteen of 18 are clean. `upgrade-empties-topics`, `old-records-missed-by-time` and `old-client-fails-on-compaction` couldn't be played, since the checkout had no history from which to build 5ad369d. |
| b7274e2's group `late` | `kb1-kb10-cut-node-acts-late`, `setting-applied-twice`, `pause-finishes-old-change`, `deposed-holder-confirms` and the three of `late-admin-request` are clean. `late-delete-records` and `late-offset-delete` couldn't be played, since they lacked their corrections. The other eight weren't finished or begun. |

## Relays, spare nodes and gateways

[The record from outside](record-under-faults.md) had covered none of those. It gained three runs, and a witness for the promises that no client's record shows: the table's versions, a ring without gaps,
the course of every split, a group's commits, and topics that are never seen half made. Each of its six rules is broken in a copy of every record, as the other 21 are.

Spare nodes have no setting of their own, so `clients-spares` has 40 nodes on four machines, of which eight begin as spares. A build that was changed to want 3 owners instead of 32 gave a cluster of mostly spares.
Each run was made once with seed 1, at loads of 80 to 265, so no wait here measures speed. Every finished run noticed all the faults that it planted in its record.

| commit | run | ring changes ordered | result |
| --- | --- | ---: | --- |
| 80a350a | `clients-relays` | 133 | Held, with 4 million appends of Cleave's client, and at least 159,073 requests through relays. |
| the same | `clients-spares` | 68 | Held, while whole machines were frozen, cut off and killed. |
| the same, with 3 owners | nine nodes on three machines, six of them spares | 66 | Held. |
| the same | `clients-gateway`, `clients-gateway-struck` | 67, 127 | Held. |
| the same | `clients-faults`, `clients-overload`, `clients-restarts` | 110, 99, 90 | Held. |
| the same | `clients-calm` | 77 | **Failed,** as told below. |
| 1ef58c753, where a refused addition is told to the id's owner | the older `transactions`, with `seed=11 every=.3` | 282 | Held. librdkafka aborts without flushing there, and none of its calls failed. |
| a trial merge of what became 62df29201 | `clients` with `every=0.3` and no faults | 177 | Nothing was lost, repeated, reordered, refused or rebalanced, even with `acks=0`. |
| the same | `clients` with followers, killed heirs and strikes during moves; `logins` | 123, 85 | Held. |
| the same | `planted-clients` | | The deleted record was found. |
| the same | `history-objects`, `history-ordinary` | | Both were stopped to free the machine, and have no verdict. |

**`clients-calm` allows no flaw, and kafka-python's producer with `acks=0` lost 39 records.** In the run's second second, at a load of 125, node 2 was silent for 1,015 ms and was evicted, though no fault had been played.
The 39 were the first records of one partition, and were all sent in the two seconds after that. Node 2 then logged that it had refused an append with `acks=0`. So the run had a failover, after which such a loss is allowed,
and no acknowledged record was touched. That the crowded machine caused the silence is likely, but isn't proved. The run and its rule weren't changed.

## The last check of 730f4694e

`lab/promises/run` was played once with seed 1, on the round's final code. The machine was shared, at loads of 100 to 385, and nodes were evicted for lack of CPU, besides the faults that were played. So no wait here measures speed.
**No run lost, misplaced or changed an acknowledged record, and no idempotent producer repeated or reordered one. But the command failed, in the three runs that are marked.**

| run | ring changes ordered | result |
| --- | ---: | --- |
| `planted-clients`, `planted-history` | 1, 6 | Each found the records that had really been deleted, one and five. |
| `clients-calm` | 112 | **Failed.** Nodes were evicted 14 times without a fault, and producers without idempotence then fared as they may after one: they repeated, reordered or failed, and with `acks=0` lost records. |
| `clients-faults`, `clients-overload` | 103, 170 | Every promise held, but **both failed** their test of the checker, as told below. |
| `clients-memory`, `clients-gateway`, `clients-gateway-struck` | 53, 67, 129 | Held. |
| `clients-relays` | 134 | Held, with at least 140,825 requests through relays. |
| `clients-spares`, `clients-restarts` | 90, 85 | Held. |
| `history-objects`, `history-ordinary`, `history-ordinary-objects` | 92, 42, 69 | Held. |
| `logins` | 80 | Held. |
| `members-three`, `members-five` | | Held. |
| `history-erasure` | | Held. |
| `history-size-limit` | | Held. |

These were played beside it, once each. The `transactions` and `consumers` scripts are in [the patch](patches/independent-checks.patch).

| run | result |
| --- | --- |
| `transactions seed=12 every=.3`, and `seed=13` with its default faults | Held. The first had 82 ring changes, and 169 transactions of librdkafka's, which aborts without flushing there. |
| nine nodes, six of them spares, in a build that wants 3 owners; seed 2 | Held, through 78 ring changes and three lost machines. |
| `clients every=0.3 seed=2` without faults | **Failed** as `clients-calm` did, after 19 evictions. |
| `clients-calm` once more, at a load of about 50, to test that cause | No node was evicted, and nothing was lost, repeated, reordered, refused or rebalanced, through 72 ring changes and 4 million appends. The first run's failure stands. |
| `consumers seed=2`, for the consumer protocol | **Failed:** [a static member couldn't come back](bugs/static-member-waits-after-lost-leave.md) after it had closed during a failover. Its other rules held. |
| `clients` on a build with `tail-is-not-read` | **That planted bug wasn't noticed.** It acts only where a destination replays the source's log, and whether this run's small ranges did wasn't looked into. |
| `clients` on a build with `last-pass-does-not-seal` | **That planted bug was found,** by 18 rules. Eight stock producers lost acknowledged records, and so did Cleave's client. One of the 27 faults planted in that damaged record went unnoticed. |

**A plant that planted nothing.** Three runs said that the checker had missed a planted loss. The plant took a partition's first record away, and in each of the three that record had been stored twice, so none was lost.
It now takes every copy, and a second reader has accepted that. The three saved records were judged again, and the loss was found in each. The runs from `clients-gateway` on have the corrected plant.
`planted-history` also couldn't plant its six faults, since its real loss takes away the read that they spoil. That showed that any finding let a `planted-*` run pass. It now takes the loss itself, which both runs' output has. That change to `run` hasn't been played.

### What this doesn't show

- That moves alone cost producers without idempotence nothing rests on one run of this commit, and one of the trial merge above. The other two had evictions.
- The older scripts for carriers' limits, families' retention and a rolling upgrade weren't played, for lack of time.
- Power cuts, wrong clocks, slow disks, BookKeeper, quotas, real S3, and several gateways in a tier. No promised wait was checked, and of the bound on a split only that none stays open or is forgotten.
