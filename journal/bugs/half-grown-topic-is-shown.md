# Metadata shows a growth that isn't finished

Status: open.

**Found by** independent testing of 3aceeb6.

**How it showed.** A topic was growing from 2 partitions to 1,024 when the owner of partition 0 fell silent. Metadata gave 1,024, and 2 again once the owner was back.

**Cause.** The older partitions are given the larger count in the round that only prepares the new ones, and `Siblings` takes any sibling's count for a finished one.

**What was tried.** A growth reached partition 1 last, and no count was concluded without that partition's answer. The simulation below then passed. But a growth took more steps, and `ClientFrameFuzzTest` had a request left
unanswered, for a reason that wasn't found. It also left the count free to fall if the owner failed just after the last step, and left topics whose partitions 0 and 1 share a node without an answer. So it was taken back.

**Tests.** `SiblingsTest.aLargerCountIsConcludedOnlyOnceEveryPartitionExists` is expected to fail.

Known issue: If the owner of a topic's partition 0 fails for over 3.5 s while the topic grows, Metadata can show the new count, and then the old one again until the growth is finished.
