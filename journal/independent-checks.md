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
