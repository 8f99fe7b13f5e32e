# Metadata showed a growth that wasn't finished

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** A topic was growing from 2 partitions to 1,024 when the owner of partition 0 fell silent. Metadata gave 1,024, and 2 again once the owner was back.

**Cause.** The other partitions were given the larger count in the round that only prepares the new ones, and `Siblings` took any sibling's count for a finished one. A half-created topic was shown in the same way.

**Fix.** A growth first takes the count away from every partition, and new partitions begin without one. Once all exist, partition 0 shows the new count, and a second round gives it to the others. The change is confirmed after that round.
So any count that a sibling holds is the one that partition 0 would give. No format changed, since a count of 0 already meant that it is unknown.
`Siblings` also concludes nothing from answers of two lives of the name, or if a partition below the count is missing, as during a deletion.

**A wrong guess.** An earlier attempt had a growth reach partition 1 last. The count could still fall if the owner failed just after that step. Whichever of two copies changes first, there is a moment when they differ, unless one of them says nothing meanwhile.

**Cost.** Creating or growing a topic writes each partition's metadata once more, and takes one more round. If its owner is away for over 3.5 s in the middle, its clients [wait for their metadata](named-producer-held-up.md).

**The tester's script** once ran out of its 280 s. It stops at the first round that shows the bug, so only a fixed build plays all twelve. Two later runs were clean in 108 and 141 s, and in the one that timed its rounds none after the first took over 13 s. A crowded machine is the likely cause, but that wasn't shown.

**Tests.** `SiblingWatcher` demands in `PartitionSimulationTest` that no count ever falls. Without the fix 11 of the first 20 seeds failed, and so did `SiblingsTest.aLargerCountIsConcludedOnlyOnceEveryPartitionExists`.
