# ../zone-loss.yaml, sized for the test command. The lease outlasts the run, so whoever waits for a silent machine's
# session or lease to time out fails it.
name: ci-zone-loss
cluster: {nodes: 6, machines: 6, zones: 3, zone_delay: 1ms, coordinators: 3, partitions: 24, lease: 10m}
topics:
  count: 6000
  hot: [{topics: 4000, share: 0.9}]
traffic: {rate: 1000, warmup: 2s, duration: 12s, producers: 4, writers_per_topic: 2}
events:
  - {at: 1s, do: split, partition: hot0, topics_per_s: 400}
  - {at_progress: 0.2, do: kill, target: coordinator_zone, silent: true}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1, evictions: 2}
