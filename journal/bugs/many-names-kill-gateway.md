# Requests that name very many partitions or groups ended a small gateway

Status: fixed.

**Found by** a review of the bounds on requests, with real processes.

**How it showed.** A `--small` gateway with 256 MB ended under eight Produce requests of 500,000 partitions without records, under 40 DeleteGroups of 131,000 groups, and under 200 DescribeConfigs of 20,000 topics.
DeleteTopics of that size held up another tenant's queries there for 15 s.

**Cause.** The memory for requests counts bytes, and a name of a few bytes takes hundreds as objects. One token's requests were also begun one after the other, in one step of the query thread.

**Fix.** `KafkaRequest.holdEntries` counts what a request names against a third of the heap, at nodes and gateways. Long DescribeConfigs are costly requests, and tokens take turns on the query thread.

**Cost.** A request that names over 16 things and finds no room loses its connection. Sound appends are never refused for this.

**Test.** `ManyEntriesTest` and `TakingTurnsTest`. They failed with the fix switched off.
With real processes the gateway survived all four loads, and the other tenant waited 5 s at most. In some of these runs, on a machine with five times more runnable threads than cores,
nodes were evicted for a second of silence. [One cause was found later](wide-questions-evict-node.md).
