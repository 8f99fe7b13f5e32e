# The hot machine's link becomes a little too slow for its three copies. The writers should share the shortfall, and neither other topics nor a split should wait behind it.
name: short-link
cluster: {nodes: 6, machines: 6, partitions: 48}
topics:
  count: 30000
  hot: [{topics: 20000, share: 0.8}]
traffic: {rate: 22000, warmup: 15s, duration: 30s, producers: 100, zipf: 0.9, sizes: {100: 0.4, 400: 0.5, 1500: 0.1}, tailed_topics: 1000}
events:
  - {at: 3s, do: throttle, target: hot_machine, for: 25s, mbit_per_s: 240}
  - {at: 18s, do: split, partition: hot0}
expect: {splits_aborted: 0, false_evictions: 0}
expect_at_least: {splits_done: 1}
