# Rounds of expiry

## The problem

One retention covered every byte, and a ledger went by its age alone. Compacted topics and longer retentions need some records to outlive their ledgers. All topics share the logs, a topic's records lie in the log
of every node that has owned it, and only its present owner knows where. Something has to prove that nobody needs a ledger. [Rounds](../docs/internals/rounds.md) describes the result.

## Choices

None of the alternatives here was built. They lost on paper.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How does the lease holder learn what to cut? | Nodes send wishes with their reports. | A field in each chain, which the lease holder reads. | That changes the chains' format and reads a thousand chains for each round. A drop checks the age and the replay again, so a wish needn't be durable or even right. |
| What numbers a round? | The table's version. | A counter. | A restore skips versions, so no number comes round again. |
| Where do reports go? | In a message of their own. | In every heartbeat. | A cluster without the gate then sends nothing at all. |
| What does a change of the retention do? | It suspends the release, and keeps the cut. | Clearing both. | A topic that is secured later must still know what may have gone. |
| Does shortening the retention turn the gate on? | Only if [the owners say](polling-owners.md) that a topic's `retention.ms` is longer. | Always. | It is the remedy for full disks, and must work while an heir can't write. Under the gate that heir would stop all expiry. |
| A default retention for topics | The cluster's retention stays that default, and a new *reclaim age* lies below it. | A second setting that is copied into new topics. | Existing topics and commands keep their meaning, and no topic needs settings. |
| Kept records fill half of the size limit | Only the limit's wishes are ignored. | No more rounds. | Age must go on expiring. |

## The automatic reclaim age

With clients appending `t` bytes a second and `L` bytes live, an age `A` costs `tA + L` of disk and `L/A` of copying. `A = L/t` gives twice the live bytes and at most twice the writes.
A controller that halves the age while the disks are mostly dead was rejected: disk use answers only after an age or two, so it would have overshot.

**A wrong guess.** The first version (2b7224a9) shortened the age in any cluster with a busy short-lived topic. Independent testing pointed out that this silently broke a promise of the backup guide: an ordinary topic's
records would be rewritten, and a backup from before that leads to deleted ledgers. Now it needs the gate, so no cluster that uses only the features of 5ad369d changes. And each backup leaves a mark, and such a round waits for a backup from after its
sweep. That version also skipped the wait on a disk that was 80% full; now only a full one does.

**Another.** It first took all that is stored for live, less what had been appended to compacted topics. But compaction's own copies were half of the disk in `DiskUseTrial`, so the logs never looked
three quarters dead, and the disk grew to 1.3 GB for 5 MB of live values. It now counts what is appended to the other topics. In one run with 5 MB/s and a retention of 10 minutes, the age then fell to 20 s, and the disk peaked at 518 MB and stayed near 240 MB.

## What the simulations found

- **Rounds delayed expiry.** With wishes only for ledgers that were old enough, one seed in 300 of the log's simulation didn't drain its writers within 90 s on disks that kept filling. Nodes now ask two grains
  early. That costs a third more copying at short ages, and about 1% at a week.
- **A cut was taken for an age.** An owner deleted the archive of a topic that was no longer kept once the cut reached its tail. After the reclaim age was raised, a stale wish made that cut, and young records went.
  Independent testing found it by reading, and `ReclaimSimulationTest` then failed in 6 of 200 seeds.
- **An owner trimmed by a retention that had been lengthened,** in 3 of 200 seeds, since that commit came only by gossip. A margin of 5 s hid that, until [a poll of the owners](polling-owners.md) took its place.
- **Its own bounds had been eased** from 30 and 90 s to 900. With the first ones back, 3 of 1,200 seeds took 34 to 65 s for three rounds. All were busy, reading one batch in each round trip at the tiniest limits.
  The bound of 90 s is plain again. That of 30 s leaves out 2 ms for each record that is read, up to 18 reads of each. That is looser than the plain 30 s, but only for a rewrite that is at work.

## Planted bugs

| safeguard removed | seeds that fail |
| --- | --- |
| a report names its round | 10 of 26 |
| swept ranges are forgotten with their round | 12 of 19 |
| the whole ring must be swept | 12 of 16 |
| a chain drops only what is released | 10 of 73 |
| a pass from before the gate is fenced | 2 of 1,000 |
| a pass from before a suspension is fenced | none of 1,000, since that simulation's changes are fenced as longer retentions too. `RetentionTest` has a script for it |
| a cut goes only after its release | 11 of 15 |
| a change of the retention suspends the release | 10 of 110 |

## Real programs

`interop/accept` passed at its first whole run, but MirrorMaker's log showed a fault that it didn't check for. To copy a topic's settings, MirrorMaker deletes each one that the source leaves at its default,
and Cleave refused the whole edit for the first name that it didn't know. So topics got their settings when they were created, and never a later change. Such a deletion now does nothing, and the test changes a retention at the source.

Streams, Connect with Debezium, and both MirrorMakers passed again on commit b5434b01, with freezes among the faults, in one run of 470 s.
