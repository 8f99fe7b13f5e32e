# Small CreatePartitions requests had a node evicted

Status: fixed.

**Found by** a review of the bounds on the remaining requests, with real processes.

**How it showed.** A tenant kept 1,600 requests open that each asked whether nine topics could grow to 1,024 partitions. The node was evicted for a second of silence, on a machine with two runnable threads for each core.

**Cause.** A node sent all of its requests' questions to the topics' owners at once, up to a million. They queued on the peers' thread, ahead of its heartbeats. DeleteTopics, DescribeConfigs,
Metadata and a tenant's fetches by id ask in the same way, which probably explains [the evictions seen earlier](many-names-kill-gateway.md).

**Fix.** `OwnerWindow` lets about 4,096 orders be on their way to one owner, and wide requests take turns. A change that has waited is sent only if its client still wants it.

**Cost.** A node asks an owner about 4,096 topics in each round trip, and about 16,000 a second if that takes over 250 ms. Questions about 16 topics or fewer never wait.

**Test.** `WideQuestionsTest`. Three of its four cases failed without the fix.

**What was run.** With the fix, floods of CreatePartitions, DeleteTopics, DescribeConfigs and fetches of 200,000 partitions had no node evicted or even suspected, with the usual heap of 4 GB and four to six
runnable threads for each core. Another tenant waited 2.3 s at most. An earlier attempt, with twice the window and turns of 100 ms, still had the node evicted under that load.
With a heap of 2 GB on such a machine, the wide fetches made threads wait up to 1.7 s for the collector. No eviction followed.
Those waits [have since been fixed](wide-fetches-outrun-collector.md).

Floods of SASL logins, ApiVersions, InitProducerId, DescribeCluster and a viewer's GET routes showed nothing at a node or a coordinator.
