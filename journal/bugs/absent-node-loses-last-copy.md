# After an accepted loss, records were given up that an absent node still had

Status: fixed.

**Found by** reading the fix for [a drain that never ended](drain-never-ends-after-loss.md), and then by simulation. Independent testing found it with real processes, where readers skipped 240 of 240 records.

**How it showed.** A node was down for so long that repair made its copies again, and the chains forgot them. The three listed disks were then lost and given up. In 22 of 40 seeds, repair recorded entries as gone
that lay on the absent node's disk. Readers pass such entries untold. Once that node was back, it could delete its copy as surplus.

**Causes.** Four decisions took silence for a denial.

- A read asked only live nodes, unless the ledger was from before a restore.
- `HoleFinder` asked only live nodes how far a hole reaches, after a restore too.
- A draining node that was down counted as lacking everything, although its drain hadn't ended. Below level 6, so did one that was live and slow.
- A copy counted as surplus beside three that are whole only without their holes.

**Fix.** Reads and `HoleFinder` both ask `UnheardNodes`, and wait for every node that isn't both drained and off. The status names it. From level 6 on, a node that a chain lists is waited for even then.
A copy that has an entry of a hole stays until the ledger expires.

`EntryReader.seemsReclaimed` was read for the same mistake, and left as it is. It already waits for every possible holder, and an acknowledged entry lay on two disks, so [one replaced disk hides nothing](replaced-disk-blocks-restored-readers.md).

**Cost.** While a node is down, reads of lost entries that aren't yet recorded as holes wait, and so does an heir that must replay them. Below level 6 none is ever recorded.
A node that was drained below level 6 and switched off while a given-up ledger listed it is waited for again at level 6. Starting it with an empty disk ends that.

**What was left.** Nothing waited for a node that is drained, off and listed in no chain. That [lost records too](drained-copy-is-given-up.md).

**Tests.** `GivenUpDisksSimulationTest.nothingIsGivenUp…`, `HoleFinderTest`, and `GivenUpDisksTest.aNodeThatIsDown…`, `aSurplusCopyThatTurnsUp…` and `aDrainThatHasNotEnded…`. Each failed before the fix.

**What the simulation misses.** A planted bug that let a hole reach to the end of its ledger passed 120 seeds, probably since what is left there is always a ledger's front. `HoleFinderTest` asserts where a hole ends.
