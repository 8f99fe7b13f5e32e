# A record under faults that anybody can take again

**The problem.** [Earlier independent checks](independent-checks.md) were kept as a patch, and each round paid to revive them. Packs, the object store, a company's logins, relief under overload and clean restarts
with a zone down had had no independent test. A model that wrote none of the product rewrote the rig as [`lab/promises`](../docs/internals/checking-promises.md), and ran it.

## Choices

| question | options | chosen |
| --- | --- | --- |
| Where does it live? | In the lab's Java, in the build; or beside it. | Beside it. It needs root and over half an hour, and sharing the lab's clients would share their blind spots. The build only lints it. |
| Who judges? | The clients as they run, or a checker of the record. | The checker, since faults can then be planted in a copy of the record. Only the flood's and the crowd's millions of records are compared as they come. |
| How does the object store fail? | By pausing SeaweedFS, or through a proxy. | A proxy, which can also confirm a write and drop it, act late, flip bits, and deny that an object exists. |
| What may a given-up object take? | Whatever the product says, or what a reader couldn't read before. | The second, by topic: one that could be read whole without the objects must stay whole. |

## The runs

Each was made once, on a machine that eight others were using, at loads of 90 to 290. So no wait here measures speed. Every finished run noticed all the faults that it planted in its record.

### Packs and the object store

| commit | topics and store | faults | records sent | ring changes | result |
| --- | --- | --- | ---: | ---: | --- |
| 3585f3f with the switch | logs of 5 s, a bucket | 21, among them rot, drains, and a bucket that dropped writes, hid objects and cut answers short | 55,338 | up to 50 | Held. This was the older script, which judges as it reads. |
| the same | ordinary topics | two disks lost and accepted, killed heirs, a restore, full disks | 50,580 | 46 | Every record was right. But the logs were never shortened, for lack of dead bytes, so it says little about packs. |
| 869e4e2ac | logs of 5 s, a bucket | 28 objects lost or damaged and put back, two restores, a fork that read and deleted everything | 125,734 | 104 | Held. A late request of the proxy's own timed out. |
| the same | ordinary topics, a bucket | an empty disk, two disks lost, killed heirs, a late size limit, two restores | 73,562 | 51 | Every record was right, but **the objects of deleted topics stayed**, as told below. |
| the same | logs of 5 s, a bucket | 13 of 62 ledgers' objects given up, a restore | | | Every read was right. It ended before its read-back, since the record that it was to erase had been in a lost object. |
| the same | ordinary topics, a bucket | full disks, two changes of the retention, a restore, 4 of 16 ledgers' objects given up | 91,841 | 64 | Held. |
| the same | logs of 5 s, zones, no bucket | all disks full, rot, a killed heir, a restore, a fork | 84,327 | 82 | Held. |
| the same | ordinary topics, no bucket | killed heirs, rot, full disks, a restore | 60,735 | 56 | Held. |
| a4ceecb8a | ordinary topics, a bucket | the deck and seed of the run whose objects stayed | 61,050 | 47 | Held, and the objects were gone within three minutes of their last round. |

Reading the code showed that packs would have kept deleted bytes for a whole tier's life, which can be a year, where the manual promises twice the reclaim age. Their stay was then limited.

The objects that stayed were waiting for a backup of a higher table version, which a cluster that has gone quiet never gives. With that mended, the bucket emptied. The first run allowed 120 s, which is less than the manual's
twice the reclaim age, so the check now allows the longer of the two.

### Every client

Each run has 15 producers of the five stock clients, with transactions, a carrier and a feed, a group of each client, eight raw live readers, and 24 of Cleave's own clients. From 00180ebfc on it also has a crowd of 18 live readers.
The ring changes about every second. "Held" allows what the manual does: after a fault, producers without idempotence repeated, reordered or failed, and those with `acks=0` lost up to 13%.

| commit | settings | faults | ring changes | result |
| --- | --- | --- | ---: | --- |
| 3585f3f | a reclaim age of 10 s | two floods of 2.7 million appends together, killed heirs, a stop, a link of 8 Mbit/s, a move of the store | 60 | Held. The floods missed their aim, and went to all nodes, so the policy moved nothing. |
| 00180ebfc | defaults | 12, among them a link of 2 Mbit/s, twelve freezes of 1 to 3.5 s, and one of 40 s | 114 | Held, with 297,720 records read by the crowd. No send waited over 13 s, so the frozen node's clients were freed. |
| the same | three nodes in three zones, founded by the command | each disk replaced the moment that `/rollz` allowed; with a machine down, two clean restarts and an old disk | 90 | Held. |
| the same | defaults | none, but two floods of 3 million appends together, each at one node | 82 | Nothing was lost, repeated, reordered, refused or rebalanced, even with `acks=0`. The policy made two changes of its own. |

### The store's members

| commit | members | bequests | writes | result |
| --- | ---: | ---: | ---: | --- |
| c6f1b8675 | 3 | 11 | 5,906 | Held. |
| 00180ebfc | 3 | 12 | 5,927 | Held. |
| the same | 5 | 6 | 4,979 | Held. |
| 4492863e5, changed to ignore how far the stopped member came | 3 | 5 | 6,033 | **The planted bug was found:** 318 writes got versions that had been given out before. |

### Logins

On 00180ebfc, twelve clients of Java's and librdkafka's sent 245,867 records through 75 ring changes, a new signing key, new certificates and five faults. Every record was read, and no client saw an error before the faults.
All 97 probes got the answer that the manual gives: for 17 kinds of wrong token, three of wrong certificate, seven ways for rights to end, and a provider that hangs. No log had a credential.

### Runs that were cut short

The machine was needed for the build, so these have no verdict.

| commit | run | how far it came |
| --- | --- | --- |
| c6f1b8675 | `logins`, and `clients` with two rounds of clean restarts | Both were played again on 00180ebfc. |
| 00180ebfc | `clients` with heaps of 128 MB, 60,000 topics, a reclaim age of 10 s, and floods with faults | Cleave's clients and the crowd had seen nothing wrong, and no process had ended. But nothing had expired for two minutes, as the status said, since rewriting didn't keep up with the moves. Nothing was read back. |
| a4ceecb8a | `history` with erasure and three lost disks | It reached neither. Its reads until then were right. |
| 4492863e5 with `round-outruns-the-backup` | `history` with restores | It didn't reach a restore. |

## Wrong guesses

- **That a network namespace keeps two SeaweedFS servers apart.** Its parts talk through sockets in `/tmp` that are named by their ports, so one run's requests reached another's store. Three runs were thrown away, and each store now has a `/tmp` of its own.
- **That a gateway refuses a deletion outside the scope as unauthorized.** It may first say `NOT_CONTROLLER`, which clients retry. The check now takes either, and looks that the topic stays.

## What wasn't tried

This list is of that time. [Later runs](independent-checks.md#relays-spare-nodes-and-gateways) cover the first three points, relays and spare nodes.

- `lab/promises/run` has finished no real run. Its scenarios were played one by one, with options close to those in `runs.txt`, and the script itself with a stand-in for them.
- So these lines of `runs.txt` have never ended, and may have faults of their own: both `planted-*`, `clients-memory`, `clients-gateway` and `history-erasure`. **Relief for short memory and erasure from packs are still untested.**
  `clients` and `history` have caught only losses that were planted in their records, and no real one.
- The round's last commit. Every run is from before [the change in which answers a store member counts](bugs/empty-member-ignores-the-others.md), and before the last changes to packing, relief and moves. Play `members` first.
- Real S3, ledgers of several parts, a wrong bucket on one node, a fork of a cluster that goes on deleting objects, a backup that isn't the newest, and upgrades with packs.
- Power cuts, wrong clocks, slow disks, BookKeeper, quotas, groups with several members, the consumer protocol, and commits' own guarantees. Nothing checks that records go at the end of their retention.
- Relays, spare nodes, and the policy's moves that spread a topic's partitions, which need larger or older clusters. Kubernetes itself.
- Logins by kafkajs, Sarama and kafka-python, and a real identity provider.
- A client library's own commits are checked only by what its group read, so one that went back shows only in a run without faults.
