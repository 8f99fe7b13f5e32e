# The copy ends while the whole store is frozen, so the cutover comes within moments of the store's return.
name: ci-store-pause
cluster: {nodes: 3, machines: 3, coordinators: 2, partitions: 6, lease: 3s}
topics:
  count: 1500
  hot: [{topics: 1000, share: 0.9}]
traffic: {rate: 300, warmup: 1s, duration: 30s, producers: 2}
# The cutover must fall into the traffic, also if a crowded machine is slow to begin the split.
events:
  - {at: 1s, do: split, partition: hot0, topics_per_s: 200}
  - {at_progress: 0.3, do: pause, target: store, for: 6s}
  - {at_phase: cutover, do: pause, target: source, for: 300ms}
expect_at_least: {splits_done: 1}
