# In mid-copy, the lease holder's zone loses its power for good, with a third of the nodes and disks and a store member.
name: zone-loss
cluster: {nodes: 12, machines: 6, zones: 3, zone_delay: 1ms, coordinators: 3, partitions: 128}
topics:
  count: 100000
  hot: [{topics: 50000, share: 0.9}]
traffic: {rate: 50000, warmup: 15s, duration: 30s, producers: 32, writers_per_topic: 2, tailed_topics: 1000}
events:
  - {at: 10s, do: split, partition: hot0, topics_per_s: 4000}
  - {at_progress: 0.3, do: kill, target: coordinator_zone, silent: true}
expect: {worst_wait_ms: 3000, splits_aborted: 0}
expect_at_least: {splits_done: 1}
