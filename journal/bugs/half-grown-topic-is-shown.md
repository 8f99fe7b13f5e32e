# Metadata showed a growth that wasn't finished

Status: partly fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** A topic was growing from 2 partitions to 1,024 when the owner of partition 0 fell silent. Metadata gave 1,024, and 2 again once the owner was back.

**Cause.** The older partitions were given the larger count in the round that only prepares the new ones, and `Siblings` took any sibling's count for a finished one.

**Fix.** A growth reaches partition 1 last, and no count is concluded without that partition's answer.

**Tests.** `SiblingsTest.aLargerCountIsConcludedOnlyOnceEveryPartitionExists`, which fails without the fix.

**Cost.** A growth takes one more round trip between nodes. A topic whose partitions 0 and 1 are both out of reach gets no answer until one is back.

Known issue: If the owner of a topic's partition 0 fails for over 3.5 s just as the last step of a growth is answered, Metadata shows the new count, and then the old one until the heir has repeated the steps. All the new partitions exist by then.
