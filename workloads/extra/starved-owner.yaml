# The hot machine is starved, then its disk is slow, and then the source of a paced split is starved.
name: starved-owner
cluster: {nodes: 8, machines: 8, partitions: 64}
topics:
  count: 80000
  hot: [{topics: 50000, share: 0.8}]
traffic: {rate: 40000, warmup: 20s, duration: 45s, producers: 100, zipf: 0.9, sizes: {100: 0.4, 400: 0.5, 1500: 0.1}, tailed_topics: 1000}
events:
  - {at: 3s, do: starve, target: hot_machine, for: 8s, share: 0.5}
  - {at: 14s, do: slow_disk, target: hot_machine, for: 5s, delay: 100ms}
  - {at: 22s, do: split, partition: hot0, topics_per_s: 1500}
  - {at_progress: 0.2, do: starve, target: source_machine, for: 8s, share: 0.5}
expect: {worst_wait_ms: 500, splits_aborted: 0, false_evictions: 0}
expect_at_least: {splits_done: 1}
