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

Reading the code showed that packs would have kept deleted bytes for a whole tier's life, which can be a year, where the manual promises twice the reclaim age. Their stay was limited before they became the default.

The objects that stayed were waiting for a backup of a higher table version, which a cluster that has gone quiet never gives. That cause was read, and not proved. The run allowed 120 s, which is less than the manual's
twice the reclaim age, so the check now allows the longer of the two.

## Wrong guesses

- **That a network namespace keeps two SeaweedFS servers apart.** Its parts talk through sockets in `/tmp` that are named by their ports, so one run's requests reached another's store. Three runs were thrown away, and each store now has a `/tmp` of its own.
- **That a gateway refuses a deletion outside the scope as unauthorized.** It may first say `NOT_CONTROLLER`, which clients retry. The check now takes either, and looks that the topic stays.
