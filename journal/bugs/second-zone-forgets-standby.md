# A log that began with two zones down needed both of them

Status: fixed.

**Found by** independent testing.

**How it showed.** Two zones were evicted, and the third one's nodes were restarted in turn. When one zone returned, partitions stayed unserved until the other did too.

**Cause.** Only a ledger with exactly one evicted node got a [standby](../standby-copies.md). The new logs' first ledgers had two, so their closers had to hear from both.

**Fix.** Every evicted node of a new ledger is a standby. With two, nothing becomes durable, so a closer may end the ledger at any entry. A standby whose bookie turns out to store entries counts again at once, in the next ledger.

**The first attempt** had only the writer's half, and was undone in dd0c27ea, because 10 of about 3,500 seeds of `LogSimulationTest` never ended their failovers. The closer judged the one counted disk as it would a cluster of one node, whose single copy is durable.
In seed 29 that disk had been replaced, so it waited for the old one, which could hold nothing acknowledged. It now compares the counted disks with the whole ledger's quorum.

**Why it is safe.** The marks are in the chain before the ledger has an entry, and both a durable entry and a proof that the log is open take two counted disks. A closer that has lost a mark only asks for more.

**Another option** was to make only the first evicted node a standby. But a zone has several nodes, which are evicted in any order, so the ledger might still count the zone that stays away.

**Tests.** `ZoneSimulationTest.logsThatBegan…` failed for 8 seeds of 8 without the writer's half, and `LogSimulationTest` fails without the closer's. `ZoneDownRollsTest.ofTwoEvictedNodes…` has the bookie that works.

**Cost.** A log that begins on two evicted nodes whose bookies work needs one more ledger before its first entry. A lease holder of commit dd0c27e reads such a ledger, but can wait as the first attempt did until it is upgraded.

**What it doesn't change.** The second zone's own logs counted its disks when it fell. If their other disk restarts too, they need that zone, which is [a known issue](restarted-last-zone-waits.md).

## A second reading

The question was whether `LedgerRecovery.verdict` can close a ledger below an acknowledged entry when it has two standbys. The reader, who didn't write it, found no way.
That branch says `ABSENT` at the first answer, even a silent one, and may fence nobody. So it is right only if nothing was or will be acknowledged in that ledger.

| what could break that | why it doesn't |
| --- | --- |
| The writer acknowledges with one counted disk. | `WriteQuorum.durable` takes the second-highest counted disk whenever the ensemble has more than one, so it stays at the ledger's first entry. |
| The unfenced writer goes on serving reads. | `checkOpen` needs two counted bookies too. Its next ledger can't join, since the chain is closing. |
| A standby starts to count within the ledger. | The counted disks are fixed when `WriteQuorum` is made, from the very ledger that joined the chain. A change takes a new ledger. |
| The closer sees a mark that the writer didn't have. | Only `StandbyChoice` sets one, before the join. A damage report and a restore only remove marks. |
| A ledger with one standby loses a counted copy, and so looks like one with two. | Only repair and moves take copies out, and both leave open ledgers alone. |
| A cluster of one or two nodes takes the branch. | Only ensembles of three get standbys, and a smaller one counts as many disks as its quorum. |
| It is the older of two open ledgers, and the newer has acknowledged entries. | The writer switched at the older one's first entry. Whatever the closer keeps of the older is written back to two disks, and the newer is recovered from there by its own rule. |
| It is the newer of the two. | The older is fenced and recovered as usual, and holds every acknowledged entry. |
| A closer of dd0c27e meets it. | Any end is safe, so that one can only wait too long. |

Two planted bugs show that `LogSimulationTest` guards both halves. With `one-standby-counts-as-two`, 10 of 192 seeds closed a log too early. With `one-counted-disk-is-enough`, 10 of 1,499 acknowledged an entry on one disk.

The branch can still wait: if the counted disk has an entry, the write-back needs one of the standbys.
