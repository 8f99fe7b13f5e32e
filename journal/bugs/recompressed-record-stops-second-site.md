# A record that fitted at the first site could be too large for the second

Status: partly fixed.

**Found by** the developers, who tried what [an earlier fix](large-record-stops-second-site.md) had left untried.

**How it showed.** MirrorMaker's one task ended with `RecordTooLargeException`, and other topics stayed empty.

| cause | fix |
| --- | --- |
| A topic's `max.message.bytes` was lowered after it had taken a record, and the copy got the new limit. | Mirrored batches don't have their topic's limit. |
| A record of up to 16 MiB fits if it is compressed, and MirrorMaker sent it inflated. | Both pages have it compress with gzip, and `cleave mirror copy` does so too. |
| gzip does worse than the original's codec, or makes a full batch a little longer. | A mirrored batch of one record may come with up to 17 MiB, and be stored with up to 2 MiB. If it is larger, `Repacking` tries no codec, gzip, and then zstd with a window of 16 MiB, at level 3. |
| gzip does so much better that the batch has too many headers for its size. | It is stored uncompressed, or with short first blocks that make it long enough. Lifting the rule would have let one fetch exhaust a reader's heap. |
| The record doesn't fit in its topic's `compression.type`. | It keeps the codec that it has. |
| The request's other batches have used up what it may inflate to. | The refusal is one that MirrorMaker retries. |

MirrorMaker never sees the original's batches, so no setting of its own suits every record. zstd for all would fit more, but kafkajs can't read it, and that would show only after a failover.
A larger limit was first rejected for the sake of the log's entries and readers' memory. But compaction and feeds already make batches of 2 MiB, so no format changes.

**What is left.** A last try at level 19 was built and taken out again. Independent testing showed that one batch of 5.6 MB then held other clients' appends for up to 31 s on a crowded machine, and that a gateway's retries repacked it without end.
So a record is still refused if its producer used level 18 or more, and that did over twice as well as both gzip and level 3. Of twelve kinds of made-up record, only a run of counters did: 5 MiB of them take 0.5 MB at level 18, and 3.5 MB at the levels 3 to 17 that were tried.
Running level 19 away from the connection's turn, and remembering its result for retries, should mend that, and wasn't built.

**Cost.** MirrorMaker spends time on gzip, and a node on repacking. Neither was measured. Any producer that takes MirrorMaker's `client.id` can have that work done, and can pass a topic's limit.
What repacking adds to a batch counts against its token's rate and memory.

**Tests.** `MirroredBatchTest` failed for each of the last four causes but the topic's codec, which `RepackingTest` has. `SecondSiteIT` has records for the first four. `oneThatFitsOnlyAtZstdsHighestLevels` is marked as expected to fail.
Once, MirrorMaker also copied seven such records through a gateway, the largest of 15 MB, and librdkafka read them the same at both sites.
